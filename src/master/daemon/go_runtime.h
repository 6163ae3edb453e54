// Go's runtime, which Raft runs on, starts before main. This prepares the process for it.
#pragma once

namespace poolkv::master {

// Until this has returned, a thread that Go cannot have ends the process, with a complaint.
void finish_starting_go();

}  // namespace poolkv::master
