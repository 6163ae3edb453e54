#include "bench/replay/experiment.h"
#include "bench/replay/summary.h"

namespace poolkv::bench {
namespace {

class ReplayCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    experiment_.declare(flags);
    flags.add("--load", &load_, "Multiplies the rate of requests");
    flags.add_choice("--store", &store_, store_names(), "What to replay against");
    flags.add("--html", &html_path_, "Write the report to this file, with plots");
  }

  Result<Report> run() override {
    Result<Report> report = experiment_.run(store_, load_);
    if (report && !html_path_.empty()) {
      if (const Result<> written = write_file(html_path_, summary_html(*report)); !written) {
        return written.error();
      }
    }
    return report;
  }

  std::string describe(const Report& report) const override { return summary_text(report); }

 private:
  Experiment experiment_;
  double load_ = 1;
  std::string store_ = "poolkv";
  std::string html_path_;
};

const Registration<ReplayCommand> kReplay(
    "replay", "The main job: restore and save prefixes at a fixed load, verifying every byte");

}  // namespace
}  // namespace poolkv::bench
