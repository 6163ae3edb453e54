# Bug 136: an owner that missed the replacement of the last host it knew never came back

**Found by** a check of the core, which cut links during changes of members.

**How it showed.** The only master's host was replaced as the guide says, while the owners stood still for four seconds. They then dialled an address at which nothing ran, for good.
The status called them silent, and the obvious remedy, a restart with the new address, lost every value. Three hosts in a row did the same.

**The cause.** Only owners dial, and they read their list once. A retired master exits as soon as its groups can do without it.

**The fix.** An owner that hears no master of its fleet reads `masters` from its file again every five seconds, which the guide already has the operator correct. It dials the new addresses as it does
[former ones](117-owners-lose-the-masters.md): they only bring news, only from its own fleet, and only until the root's leader is found. Its log names the file, and warns against a restart.

**The tests.** `test_owners_that_have_lost_the_masters_keep_their_values_once_their_file_is_right`.

**The cost.** None while a master answers. The file must stay readable to the owner.

**The second fix** needs no operator. Only masters know both sides, so a master now calls at the data port of each owner that has had no link to it for two seconds, and says where it is. An owner that lacks the root's leader
dials there as it would a former address, so the call itself decides nothing. It needs the `master` key, and gets no data link. The tests are
`test_owners_that_miss_the_replacement_of_the_last_host_they_know_find_the_masters` and `test_they_are_called_back_in_a_fleet_with_credentials_too`.

**Its cost.** A new message in format 12. Each master makes up to 64 calls every two seconds while owners are away, on a thread of its own.

**Not chosen.** A retired master could stay until every owner has the news, but one dead owner would keep it for good, and a host that has died cannot stay. Other owners could tell it, but not if all were struck.
