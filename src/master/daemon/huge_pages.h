#pragma once

namespace poolkv::master {

// A master reads its records at random, and with small pages waits mostly for the page tables. The
// C library takes huge ones only if told so at a program's start, so this starts the program again.
// It returns once that is done, if it fails, or if the operator has set GLIBC_TUNABLES.
void restart_with_huge_pages(char** argv);

}  // namespace poolkv::master
