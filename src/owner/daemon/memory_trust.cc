#include "owner/daemon/memory_trust.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/check.h"
#include "pool/edac.h"
#include "service/flags.h"

namespace poolkv::owner {
namespace {

std::atomic<pool::Annex*> annex_for_signals = nullptr;
std::atomic<std::atomic<bool>*> failure_for_signals = nullptr;

void on_bus_error(int /*signal*/) {
  if (pool::Annex* annex = annex_for_signals) {
    annex->trusts_memory = false;
  }
  if (std::atomic<bool>* has_failed = failure_for_signals) {
    *has_failed = true;
  }
  constexpr std::string_view kComplaint =
      "stopping at a SIGBUS: this host's memory has most likely failed, as the kernel's log will "
      "show; starting again joins with an empty pool in other pages\n";
  limit_last_words();
  [[maybe_unused]] const ssize_t written =
      write(STDERR_FILENO, kComplaint.data(), kComplaint.size());
  _exit(service::kExitFailure);
}

// An older kernel drops a poisoned page of a memfd, which then reads as zeros.
bool keeps_poisoned_pages() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "5.17") >= 0;
}

}  // namespace

MemoryTrust::MemoryTrust(const pool::Pool& pool, std::string_view setting,
                         std::filesystem::path edac_folder, std::atomic<bool>& has_failed)
    : pool_(pool),
      edac_folder_(std::move(edac_folder)),
      uncorrected_errors_(pool::uncorrected_errors(edac_folder_)) {
  annex_for_signals = &pool_.annex();
  failure_for_signals = &has_failed;
  std::optional<std::string> doubt;
  if (setting != "yes") {
    doubt = setting == "auto" ? reason_for_doubt() : "--trust-memory is no";
  }
  pool_.annex().trusts_memory = !doubt;
  if (doubt) {
    spdlog::info("workers verify each view, since {}", *doubt);
  } else {
    spdlog::info("trusting this host's memory to correct errors, so few views are verified");
  }
}

MemoryTrust::~MemoryTrust() {
  pool_.annex().trusts_memory = false;  // Nobody watches any more.
  annex_for_signals = nullptr;
  failure_for_signals = nullptr;
}

std::optional<std::string> MemoryTrust::reason_for_doubt() const {
  if (uncorrected_errors_ > 0) {
    return "this host's memory has had uncorrected errors";
  }
  if (!keeps_poisoned_pages()) {
    return "Linux before 5.17 may give zeros for a page that has failed";
  }
  return pool::lack_of_correction(edac_folder_, sysconf(_SC_PHYS_PAGES) * getpagesize());
}

void MemoryTrust::look_for_failures() {
  if (!pool_.annex().trusts_memory) {
    return;
  }
  const uint64_t errors = pool::uncorrected_errors(edac_folder_);
  if (errors > std::exchange(uncorrected_errors_, errors)) {
    withdraw("the kernel reports an uncorrected error");
  } else if (std::ranges::any_of(pool_.segments(), pool::has_lost_pages)) {
    withdraw("pages of the pool have been dropped");
  }
}

void MemoryTrust::withdraw(std::string_view reason) const {
  if (pool_.annex().trusts_memory.exchange(false)) {
    spdlog::error(
        "no longer trusting this host's memory, since {}; workers verify each view until this "
        "owner is restarted. Have the memory tested",
        reason);
  }
}

void exit_at_poisoned_pages() {
  std::signal(SIGBUS, on_bus_error);
  prctl(PR_MCE_KILL, PR_MCE_KILL_SET, PR_MCE_KILL_EARLY, 0, 0);
}

}  // namespace poolkv::owner
