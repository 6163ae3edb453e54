# Bug 435: running daemons aborted when a thread could not be started

**Found by** a check of what other stores' users have reported.

**How it showed.** A neighbour used up a shared limit on tasks for 8 s. Two idle owners and the master died of SIGABRT.

**Cause.** `std::thread` throws, and nobody caught it. A running daemon starts a thread for each lookup of a name, for each status page, and for a transfer thread's first task.

**Fix.** Those use `try_thread`, and try again later: the last address stands, the page gives 503, and the transfers wait, with a warning. Go's runtime aborts too, and cannot be
caught, so a master has it start its few threads beforehand. A daemon that lacks a thread at its start exits with 1, and says why.

**Tests.** `test_running_daemons_outlast_a_want_of_threads` and `test_a_daemon_that_lacks_threads_at_its_start_says_so`. None forces Go to want a thread.

**Cost.** A few idle threads in each master.

**At a master's start** Go still aborted, before `main`. The linker now sends its calls of `pthread_create` through `master/daemon/go_runtime.cc`, which exits with 1 and says why.
To wrap Go's own `_cgo_try_pthread_create` missed the first thread, which is started in the same object file. And the master's restart with huge pages now comes before Go's start,
since a process gets no thread during its own `exec`. `test_so_does_a_master_whichever_thread_it_lacks` shows it.
