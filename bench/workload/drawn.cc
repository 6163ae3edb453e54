#include "bench/workload/drawn.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/workload/draw.h"

namespace poolkv::bench {
namespace {

enum class Sizes : uint8_t { kSmallest, kFixed, kMixed, kLarge, kByConversation, kChanging };
constexpr const char* kSizesNames[] = {"smallest", "fixed", "mixed", "large", "own", "changing"};

// A turnover is the time in which requests name as many bytes as the store holds, prompts apart.
constexpr double kTurnovers = 32;
constexpr double kTurnoversPerSize = 4;  // When sizes are changing.
// A worker can hold a third of its pool, and a pool is about twice a host's share of the capacity.
constexpr uint64_t kChainsPerHost = 3;

struct Shape {
  explicit Shape(Random& random)
      : sizes(static_cast<Sizes>(random.below(std::size(kSizesNames)))),
        fixed_size(static_cast<uint32_t>(log_uniform(kSmallestBlock, kLargestBlock / 2.0, random))),
        prompts(static_cast<size_t>(log_uniform(1, 64, random))),
        prompt_blocks(log_uniform(0.5, 24, random)),
        opening_blocks(log_uniform(1, 150, random)),
        turn_blocks(log_uniform(1, 12, random)),
        length_spread(uniform(0.2, 1.2, random)),
        turns(log_uniform(2, 40, random)),
        turns_spread(uniform(0, 1.5, random)),
        pause(log_uniform(0.2, 2.5, random)),
        pause_spread(uniform(0.6, 2.2, random)),
        pace_spread(uniform(0, 1, random)),
        has_pareto_pauses(happens(0.4, random)),
        chance_of_fork(std::max(0.0, uniform(-0.1, 0.25, random))),
        chance_of_edit(std::max(0.0, uniform(-0.1, 0.25, random))),
        chance_of_moving(uniform(0, 1, random)),
        has_partial_blocks(happens(0.5, random)) {}

  Sizes sizes;
  uint32_t fixed_size;
  size_t prompts;
  double prompt_blocks;  // These three are medians.
  double opening_blocks;
  double turn_blocks;
  double length_spread;
  double turns;  // The mean for the median conversation.
  double turns_spread;
  double pause;  // The median, in turnovers.
  double pause_spread;
  double pace_spread;  // Between conversations.
  bool has_pareto_pauses;
  double chance_of_fork;  // A second conversation branches off.
  double chance_of_edit;  // The conversation drops some of its end.
  double chance_of_moving;
  bool has_partial_blocks;  // The next turn replaces a turn's last block.
};

struct DrawnConversation {
  uint32_t host = 0;
  uint32_t block_size = 0;
  double chance_of_ending = 0;
  double pace = 1;
  std::vector<Block> blocks;
};

// Its clock counts turnovers, so that a store of any size sees some conversations return too late.
class DrawnAuthor {
 public:
  explicit DrawnAuthor(const Recipe& recipe)
      : recipe_(recipe), random_(recipe.seed), shape_(random_), prompts_(shape_.prompts) {
    for (DrawnConversation& prompt : prompts_) {
      prompt.block_size = draw_block_size(random_);
      grow(prompt, shape_.prompt_blocks, longest_chain() / 4);
    }
    prompt_keys_ = trace_.keys;
  }

  Trace write() && {
    while (turnovers_ < kTurnovers) {
      const bool is_due = !paused_.empty() && paused_.begin()->first <= turnovers_;
      take_turn(is_due ? resume() : open());
    }
    set_times();
    return std::move(trace_);
  }

 private:
  uint64_t longest_chain() const {
    return recipe_.capacity / recipe_.layout.hosts / kChainsPerHost;
  }

  DrawnConversation open() {
    const auto rank = static_cast<size_t>(log_uniform(1, 1.0 + prompts_.size(), random_)) - 1;
    DrawnConversation conversation = prompts_[rank];
    conversation.host = random_.below(recipe_.layout.hosts);
    conversation.chance_of_ending = log_normal(shape_.turns_spread, random_) / shape_.turns;
    conversation.pace = log_normal(shape_.pace_spread, random_);
    grow(conversation, shape_.opening_blocks, longest_chain() * 3 / 4);
    return conversation;
  }

  DrawnConversation resume() {
    DrawnConversation conversation = std::move(paused_.extract(paused_.begin()).mapped());
    if (happens(shape_.chance_of_moving, random_)) {
      conversation.host = random_.below(recipe_.layout.hosts);
    }
    if (happens(shape_.chance_of_edit, random_)) {
      cut(conversation);
    }
    if (!grow(conversation, shape_.turn_blocks, longest_chain())) {
      conversation.chance_of_ending = 1;
    }
    return conversation;
  }

  void take_turn(DrawnConversation conversation) {
    trace_.requests.push_back(
        {.host = conversation.host,
         .worker = static_cast<uint32_t>(random_.below(recipe_.layout.workers)),
         .op = Op::kRestore,
         .blocks = conversation.blocks});
    for (const Block& block : conversation.blocks) {
      turnovers_ += block.key < prompt_keys_ ? 0 : 1.0 * block.size / recipe_.capacity;
    }
    if (shape_.has_partial_blocks && !conversation.blocks.empty()) {
      conversation.blocks.pop_back();
    }
    if (happens(shape_.chance_of_fork, random_)) {
      DrawnConversation branch = conversation;
      cut(branch);
      // Often enough that the branches die out.
      branch.chance_of_ending = std::max(branch.chance_of_ending, 2 * shape_.chance_of_fork);
      pause(std::move(branch));
    }
    pause(std::move(conversation));
  }

  void pause(DrawnConversation conversation) {
    if (happens(conversation.chance_of_ending, random_)) {
      return;
    }
    const double spread = shape_.pause_spread;
    const double length = shape_.has_pareto_pauses
                              ? std::expm1(spread * exponential(random_)) / (std::exp2(spread) - 1)
                              : log_normal(spread, random_);
    paused_.emplace(turnovers_ + shape_.pause * conversation.pace * length,
                    std::move(conversation));
  }

  void cut(DrawnConversation& conversation) {
    const double kept = 1 - std::pow(random_.fraction(), 2);
    conversation.blocks.resize(static_cast<size_t>(kept * conversation.blocks.size()));
  }

  // Adds at least one block. False if that takes the chain to `most_bytes`.
  bool grow(DrawnConversation& conversation, double median_blocks, uint64_t most_bytes) {
    uint64_t bytes = bytes_of(conversation.blocks);
    double count = median_blocks * log_normal(shape_.length_spread, random_);
    do {
      conversation.blocks.push_back({trace_.keys++, draw_size(conversation)});
      bytes += conversation.blocks.back().size;
    } while (--count > 0 && bytes < most_bytes);
    return bytes < most_bytes;
  }

  uint32_t draw_size(const DrawnConversation& conversation) {
    switch (shape_.sizes) {
      case Sizes::kSmallest:
        return kSmallestBlock;
      case Sizes::kFixed:
        return shape_.fixed_size;
      case Sizes::kMixed:
        return draw_block_size(random_);
      case Sizes::kLarge:
        return static_cast<uint32_t>(uniform(kLargestBlock / 2.0, kLargestBlock, random_));
      case Sizes::kByConversation:
        return conversation.block_size;
      default:
        Random of_era(recipe_.seed << 8 | static_cast<uint64_t>(turnovers_ / kTurnoversPerSize));
        return static_cast<uint32_t>(log_uniform(kSmallestBlock, kLargestBlock, of_era));
    }
  }

  // Requests arrive at random, and ask for as many bytes a second as `chat` does at this load.
  void set_times() {
    double bytes = 0;
    for (const Request& request : trace_.requests) {
      bytes += static_cast<double>(bytes_of(request.blocks));
    }
    const double bytes_per_second =
        kBlocksPerHostSecond * kMiB * recipe_.load * recipe_.layout.hosts;
    const double mean_gap = bytes / bytes_per_second / static_cast<double>(trace_.requests.size());
    Duration now{};
    for (Request& request : trace_.requests) {
      now += duration_cast<Duration>(1s * mean_gap * exponential(random_));
      request.due = now;
    }
    trace_.cut_at(recipe_.length > 0s ? recipe_.length : now);
  }

  const Recipe& recipe_;
  Random random_;
  const Shape shape_;
  std::vector<DrawnConversation> prompts_;
  std::multimap<double, DrawnConversation> paused_;
  Trace trace_;
  KeyNumber prompt_keys_ = 0;
  double turnovers_ = 0;
};

}  // namespace

Trace generate_drawn(const Recipe& recipe) {
  return DrawnAuthor(recipe).write();
}

std::string describe_drawn(uint64_t seed) {
  Random random(seed);
  const Shape shape(random);
  return fmt::format(
      "{} sizes, {:.0f}+{:.0f} blocks x {:.0f} turns, {} pauses of {:.2f} (spread {:.1f}), "
      "{:.0f}% forks, {:.0f}% edits",
      kSizesNames[static_cast<size_t>(shape.sizes)], shape.opening_blocks, shape.turn_blocks,
      shape.turns, shape.has_pareto_pauses ? "Pareto" : "log-normal", shape.pause,
      shape.pause_spread, 100 * shape.chance_of_fork, 100 * shape.chance_of_edit);
}

}  // namespace poolkv::bench
