#include "bench/fanout/relay_trees.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <regex>

namespace poolkv::bench {
namespace {

struct Tree {
  std::map<uint32_t, uint32_t> parents;
  std::map<uint32_t, size_t> sent;
  std::map<uint32_t, size_t> received;

  size_t owners_on_way_to(uint32_t owner) const {
    size_t count = 1;
    for (; parents.contains(owner) && count <= parents.size(); owner = parents.at(owner)) {
      ++count;
    }
    return count;
  }
};

}  // namespace

std::vector<Hop> read_hops(const std::string& log_path, uint64_t block_bytes) {
  const std::regex joined(R"(joined the fleet as incarnation (\d+))");
  const std::regex pulled("(pulled|failed to pull) " + std::to_string(block_bytes) +
                          R"( bytes of value (\d+):(\d+) from incarnation (\d+))");
  std::vector<Hop> hops;
  uint32_t self = 0;
  std::ifstream log(log_path);
  std::smatch match;
  const auto number = [&](size_t group) { return static_cast<uint32_t>(std::stoul(match[group])); };
  for (std::string line; std::getline(log, line);) {
    if (std::regex_search(line, match, joined)) {
      self = number(1);
    } else if (std::regex_search(line, match, pulled)) {
      hops.push_back({number(2), std::stoull(match[3]), number(4), self, match[1] == "pulled"});
    }
  }
  return hops;
}

Report describe_trees(const std::vector<Hop>& hops) {
  std::map<std::pair<uint32_t, uint64_t>, Tree> trees;
  size_t most_sent = 0;
  size_t most_received = 0;
  for (const Hop& hop : hops) {
    if (hop.completed) {
      Tree& tree = trees[{hop.writer, hop.sequence}];
      tree.parents[hop.to] = hop.from;
      most_sent = std::max(most_sent, ++tree.sent[hop.from]);
      most_received = std::max(most_received, ++tree.received[hop.to]);
    }
  }
  size_t longest_way = 0;
  for (const auto& [value, tree] : trees) {
    for (const auto& [owner, parent] : tree.parents) {
      longest_way = std::max(longest_way, tree.owners_on_way_to(owner));
    }
  }
  Report report;
  report.set("pulls", std::ranges::count(hops, true, &Hop::completed));
  report.set("failed_pulls", std::ranges::count(hops, false, &Hop::completed));
  report.set("most_times_received", most_received);
  report.set("most_copies_sent", most_sent);
  report.set("most_owners_on_the_way", longest_way);
  return report;
}

}  // namespace poolkv::bench
