#include "bench/common/cpu.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>

namespace poolkv::bench {
namespace {

cpu_set_t allowed_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

// Of all its threads, to the nanosecond. 0 if it is gone.
double process_seconds(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) {
    return 0;
  }
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

CpuUse read_machine() {
  const cpu_set_t cores = allowed_cores();
  const double tick = 1.0 / static_cast<double>(sysconf(_SC_CLK_TCK));
  CpuUse use;
  std::ifstream stat("/proc/stat");
  std::string line;
  std::getline(stat, line);  // The sum of all cores.
  while (std::getline(stat, line)) {
    unsigned core = 0;
    double user = 0;
    double nice = 0;
    double system = 0;
    double hard = 0;
    double soft = 0;
    double stolen = 0;
    const int fields = std::sscanf(line.c_str(), "cpu%u %lf %lf %lf %*f %*f %lf %lf %lf", &core,
                                   &user, &nice, &system, &hard, &soft, &stolen);
    if (fields == 7 && CPU_ISSET(core, &cores)) {
      use.interrupt_seconds += (hard + soft) * tick;
      use.machine_seconds += (user + nice + system + hard + soft) * tick;
      use.stolen_seconds += stolen * tick;
    }
  }
  return use;
}

}  // namespace

double CpuUse::own_interrupt_seconds() const {
  const double work = machine_seconds - interrupt_seconds;
  return work > process_seconds ? interrupt_seconds * process_seconds / work : interrupt_seconds;
}

CpuMeter::CpuMeter(const std::vector<pid_t>& processes) : machine_at_start_(read_machine()) {
  for (const pid_t process : processes) {
    const double used = process_seconds(process);
    processes_[process] = {used, used};
  }
}

void CpuMeter::watch(pid_t process) {
  processes_.try_emplace(process);
}

CpuUse CpuMeter::read() {
  CpuUse use = read_machine();
  use.interrupt_seconds -= machine_at_start_.interrupt_seconds;
  use.machine_seconds -= machine_at_start_.machine_seconds;
  use.stolen_seconds -= machine_at_start_.stolen_seconds;
  for (const auto& [process, readings] : processes_) {
    use.process_seconds += seconds_of(process);
  }
  return use;
}

double CpuMeter::seconds_of(pid_t process) {
  Readings& readings = processes_[process];
  readings.last = std::max(readings.last, process_seconds(process));
  return readings.last - readings.first;
}

std::vector<ThreadTime> thread_times(pid_t process) {
  std::vector<ThreadTime> threads;
  std::error_code gone;
  for (const auto& entry :
       std::filesystem::directory_iterator("/proc/" + std::to_string(process) + "/task", gone)) {
    ThreadTime& thread = threads.emplace_back(std::stoi(entry.path().filename()));
    int64_t used = 0;
    int64_t waited = 0;
    std::ifstream(entry.path() / "comm") >> thread.name;
    std::ifstream(entry.path() / "schedstat") >> used >> waited;
    thread.used = Duration(used);
    thread.waited = Duration(waited);
  }
  return threads;
}

std::vector<unsigned> list_cores() {
  const cpu_set_t allowed = allowed_cores();
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) {
      cores.push_back(core);
    }
  }
  return cores;
}

void confine_thread(pid_t thread, std::span<const unsigned> cores) {
  cpu_set_t set{};
  for (const unsigned core : cores) {
    CPU_SET(core, &set);
  }
  sched_setaffinity(thread, sizeof set, &set);
}

void confine_this_thread(std::span<const unsigned> cores) {
  confine_thread(0, cores);
}

void confine_process(pid_t process, std::span<const unsigned> cores) {
  for (const ThreadTime& thread : thread_times(process)) {
    confine_thread(thread.id, cores);
  }
}

}  // namespace poolkv::bench
