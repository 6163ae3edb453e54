#!/usr/bin/env bash
# The client is loaded into other people's processes. It must export only its public classes, and
# bring along none of the libraries that those processes may have in other versions.
set -euo pipefail

exported=$(nm --dynamic --defined-only --demangle "$1" | cut -d' ' -f3-)
grep -q '^poolkv::Client::connect' <<<"$exported"
if grep -vE '^poolkv::(Client|Interruptible|Queue|Slot|Stream|View)::' <<<"$exported" ||
  ldd "$1" | grep -E 'absl|protobuf|ssl|spdlog|fmt'; then
  exit 1
fi

# A call may come from a late destructor, so the library keeps nothing that an earlier one destroys.
! nm --dynamic --undefined-only "$1" | grep atexit
