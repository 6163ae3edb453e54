#include "service/daemon.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <sstream>

#include "base/check.h"
#include "base/names.h"
#include "net/io/from_kernel.h"
#include "net/io/socket.h"
#include "service/config_file.h"
#include "service/credentials_watcher.h"
#include "service/log_sink.h"

namespace poolkv::service {
namespace {

// Anything longer has lost its unit: a bare number means seconds.
constexpr Duration kLongestSpin = 1s;

Error invalid(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

Result<> check_name(const char* what, const std::string& name) {
  if (!is_plain_name(name)) {
    return invalid(fmt::format("the {} '{}' must be 1 to {} letters, digits, '-', '_' or '.'", what,
                               name, kMaxNameLength));
  }
  return {};
}

Result<> start_logging(const DaemonOptions& options) {
  const auto level = spdlog::level::from_str(options.log_level);
  if (level == spdlog::level::off && options.log_level != "off") {
    return invalid("--log-level must be debug, info, warning, error or off");
  }
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(options.name, make_log_sink()));
  std::atexit([] { spdlog::default_logger()->flush(); });
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(level);
  return {};
}

// That is how the standard library tells of a thread that cannot be started, which is no bug. Once
// a daemon runs, it starts threads only by `try_thread`.
void exit_at_system_errors() {
  static const std::terminate_handler usual = std::set_terminate([] {
    limit_last_words();
    try {
      if (const std::exception_ptr thrown = std::current_exception()) {
        std::rethrow_exception(thrown);
      }
    } catch (const std::system_error& error) {
      const bool is_limit = error.code() == std::errc::resource_unavailable_try_again;
      const char* advice = is_limit ? "; raise the limit on tasks" : "";
      _exit(complain({ErrorCode::kSystem, std::string(error.what()) + advice}));
    } catch (...) {
      usual();
    }
    usual();
  });
}

Result<> open_port(const char* flag, const std::string& text, bool may_leave_loopback, Fd& socket) {
  const auto parts = net::split_typed_address(text);
  const Result<net::Address> address = parts ? net::resolve_address(text) : parts.error();
  if (address && !address->is_loopback() && !may_leave_loopback) {
    return invalid(
        fmt::format("{} {} can be reached from other machines, and there are no credentials; give "
                    "--credentials (see `poolkv credentials`), or --insecure to let anybody in",
                    flag, text));
  }
  Result<Fd> opened = address ? net::listen_on(*address) : address.error();
  if (!opened) {
    return Error{opened.error().code, fmt::format("{}: {}", flag, opened.error().message)};
  }
  socket = std::move(*opened);
  return {};
}

Result<Endpoints> open_endpoints(const DaemonOptions& options) {
  Endpoints endpoints;
  if (!options.credentials.empty()) {
    if (options.insecure) {
      return invalid("give either --credentials or --insecure, not both");
    }
    const Result<net::Credentials> loaded = net::Credentials::load(options.credentials);
    if (!loaded) {
      return loaded.error();
    }
    endpoints.credentials = *loaded;
    endpoints.credentials_watcher = watch_credentials(*loaded);
  }
  const bool open = endpoints.credentials || options.insecure;
  if (auto done = open_port("--listen", options.listen, open, endpoints.listening); !done) {
    return done.error();
  }
  if (auto done = open_port("--http", options.http, open, endpoints.http); !done) {
    return done.error();
  }
  net::connect_from(net::local_address(endpoints.listening.get()));
  if (!options.plain_http && !net::local_address(endpoints.http.get()).is_loopback()) {
    endpoints.http_credentials = endpoints.credentials;
  }
  return endpoints;
}

}  // namespace

void add_daemon_flags(Flags& flags, DaemonOptions& options) {
  flags.allow_config_file(options.config);
  flags.add("--name", options.name, "this node's name, unique in the fleet").required();
  flags.add("--zone", options.zone, "what it may fail together with, such as its rack")
      .or_from("POOLKV_ZONE");
  flags.add("--listen", options.listen, "HOST:PORT for the rest of the fleet");
  flags.add("--http", options.http, "HOST:PORT for /metrics, /healthz and /readyz");
  flags.add("--masters", options.masters, "the masters, each as NAME=HOST:PORT").required();
  flags.add("--credentials", options.credentials, "this role's folder from `poolkv credentials`");
  flags.add("--insecure", options.insecure, "listen beyond loopback without credentials");
  flags.add("--plain-http", options.plain_http, "serve --http without TLS even beyond loopback");
  flags.add("--spin", options.spin, "how long a small read's threads poll before they sleep");
  flags.add("--log-level", options.log_level, "debug, info, warning, error or off");
}

Result<std::vector<NamedAddress>> parse_masters(const std::vector<std::string>& masters) {
  std::vector<NamedAddress> parsed;
  for (const std::string& text : masters) {
    const size_t equals = text.find('=');
    const bool named = equals != std::string::npos;
    parsed.push_back({named ? text.substr(0, equals) : "", named ? text.substr(equals + 1) : text});
    if (const auto parts = net::split_typed_address(parsed.back().address); !parts) {
      return invalid("--masters: " + parts.error().message);
    }
  }
  return parsed;
}

std::vector<std::string> addresses_of(const std::vector<NamedAddress>& masters) {
  std::vector<std::string> addresses(masters.size());
  std::ranges::transform(masters, addresses.begin(), &NamedAddress::address);
  return addresses;
}

Result<std::vector<std::string>> masters_in_config(const std::string& path) {
  std::error_code is_no_file;
  Result<Config> config =
      std::filesystem::is_regular_file(path, is_no_file) ? read_config_file(path) : Config();
  if (!config) {
    return config.error();
  }
  std::vector<std::string> listed;
  for (const std::string& text : (*config)["--masters"].texts) {
    std::istringstream list(text);
    for (std::string master; std::getline(list, master, ',');) {
      listed.push_back(master);
    }
  }
  const auto masters = parse_masters(listed);
  if (!masters) {
    return masters.error();
  }
  return addresses_of(*masters);
}

sigset_t block_stop_signals(std::initializer_list<int> numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : numbers) {
    sigaddset(&signals, number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

Result<> prepare_process(const DaemonOptions& options) {
  reserve_standard_streams();
  block_stop_signals();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  allow_many_descriptors();
  exit_at_system_errors();
  if (auto done = check_name("name", options.name); !done) {
    return done.error();
  }
  if (auto done = check_name("zone", options.zone); !done && !options.zone.empty()) {
    return done.error();
  }
  if (options.spin > kLongestSpin) {
    return invalid(fmt::format("--spin is {}, and must be at most {}; write one like 20ms",
                               format_duration(options.spin), format_duration(kLongestSpin)));
  }
  return start_logging(options);
}

void exit_at_once(int status) {
  spdlog::default_logger()->flush();
  _exit(status);
}

Result<Endpoints> start_daemon(const DaemonOptions& options) {
  if (auto done = prepare_process(options); !done) {
    return done.error();
  }
  return open_endpoints(options);
}

StopSignals::StopSignals(net::EventLoop& loop, net::EventLoop::Task task,
                         std::initializer_list<int> numbers)
    : loop_(loop) {
  const sigset_t signals = block_stop_signals(numbers);
  fd_ = Fd(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  net::from_kernel(fd_.get(), "cannot watch for signals");
  loop_.watch(fd_.get(), EPOLLIN, [this, task = std::move(task)](uint32_t) {
    signalfd_siginfo info{};
    if (read(fd_.get(), &info, sizeof info) > 0) {
      task();
    }
  });
}

StopSignals::~StopSignals() {
  loop_.unwatch(fd_.get());
}

}  // namespace poolkv::service
