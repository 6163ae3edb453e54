# Bug 745: a daemon ended when epoll took no more descriptors

**Found by** a reading of the daemons' checks, for failures of the kernel's that reach them.

**How it showed.** Once `epoll_ctl` gave `ENOSPC`, the next connection ended a master or an owner. A neighbour can cause that, since `fs.epoll.max_user_watches` is shared by all of a user's processes.

**Cause.** The event loop threw, and a transfer thread had a `POOLKV_CHECK`.

**Fix.** Both use `net::Epoll`, which polls a refused descriptor every 2 ms until the kernel takes it, and warns once. To refuse the connection would need a way out in
every caller, and would keep an owner from its masters.

**Test.** `test_running_daemons_serve_though_epoll_takes_no_more`. A preloaded library gives the error, since the limit is the whole machine's.

**Cost.** Such connections are slower meanwhile. An owner that starts without watches still exits with 1, and says why.
