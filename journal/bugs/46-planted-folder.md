# Bug 46: `poolkv up` and `down` obey another user's folder

**Found by** the review of 3b8f549's security.

**How it showed.** Another user made `/tmp/demo` first. Root's `poolkv up` and `down` then overwrote a file, deleted a tree and killed
a process. Apart from that, a second `poolkv up` deleted a `credentials` folder that was the user's own. And an owner only warned of a
socket that another user could take.

**Cause.** The folder and its `cluster.json` were believed as they were found. `up` wrote `cluster.json` before it knew that it could
make what that names, and the next `up` deleted all of it.

**Fix.** One check, `base/private_path.h`, walks a path and its links, and fails at anything that another user owns or can replace. Every
reader of `cluster.json`, `up`, and the owner's socket use it. `up` refuses before it writes anything if something is in its way, and marks the
credentials that it makes. Sockets whose paths are too long get a folder of their own, and no longer lie in `/tmp` itself.

**Tests.** `tests/cluster/security/test_planted_folders.py`, and `test_an_owner_refuses_a_socket_that_anybody_could_take`.

**Cost.** Root cannot use `--dir` on another user's cluster, nor below another user's home. An owner does not start on a volume that is open
to all, such as the top of an `emptyDir`: give it a folder of its own. A folder from an earlier release's `up` has no mark, so its
`credentials` must be removed by hand.

**Found in review.** A folder that an access list opened to another user passed, since that shows only as the group's right to write, and the group was
the user's own. That right is now excused only where there is no such list. The test is `test_up_refuses_a_folder_that_an_access_list_opens_to_another_user`.
