# Bug 910: only one address of a master's name was tried

**Found by** trying what the users of other stores have reported.

**How it showed.** The masters' names had two addresses, and the owners had a route only to the second. They never joined. Nor did owners without IPv4, where the names had both kinds.

**Cause.** A lookup kept only the first IPv4 address.

**Fix.** The dialer takes a name's addresses in turn, and keeps to one that has answered. A name has moved only once it has lost the address in use.

**Tests.** `test_every_address_of_a_name_is_tried`.
