#include "bench/workload/generate.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "bench/workload/draw.h"

namespace poolkv::bench {
namespace {

constexpr double kSizeExponent = 0.85;  // Of a bounded Pareto law. Puts the mean at 1 MiB.
constexpr uint32_t kSizeUnit = 4 * kKiB;
constexpr Duration kShortestRun = 20s;

// What the workloads have in common: new blocks, and requests that arrive at random.
class Author {
 public:
  explicit Author(const Recipe& recipe) : recipe_(recipe), random_(recipe.seed) {}

  Random& random() { return random_; }
  uint32_t any_host() { return random_.below(recipe_.layout.hosts); }

  Block new_block() {
    const Block block{trace_.keys++, draw_block_size(random_) / kSizeUnit * kSizeUnit};
    new_bytes_ += block.size;
    return block;
  }

  // The rate of requests follows from their mean length, so that a long one buys no pause.
  void restore(uint32_t host, std::vector<Block> blocks, double mean_blocks) {
    const double rate = kBlocksPerHostSecond * recipe_.load * recipe_.layout.hosts / mean_blocks;
    now_ += duration_cast<Duration>(1s * (exponential(random_) / rate));
    if (new_bytes_ < recipe_.capacity) {
      filled_at_ = now_;
    }
    trace_.requests.push_back(
        {.due = now_,
         .host = host,
         .worker = static_cast<uint32_t>(random_.below(recipe_.layout.workers)),
         .op = Op::kRestore,
         .blocks = std::move(blocks)});
  }

  bool is_done() const {
    return now_ > (recipe_.length > 0s ? recipe_.length : std::max(kShortestRun, 4 * filled_at_));
  }
  Trace finish() { return std::move(trace_); }

 private:
  const Recipe& recipe_;
  Random random_;
  Trace trace_;
  Duration now_{};
  Duration filled_at_{};
  uint64_t new_bytes_ = 0;
};

constexpr size_t kSystemPrompts = 6;
constexpr uint64_t kMostPromptBlocks = 4;
constexpr uint64_t kMostTurnBlocks = 3;
constexpr size_t kMostConversationBlocks = 48;
constexpr double kChanceOfAnotherTurn = 0.85;
constexpr double kChanceOfMoving = 0.5;
constexpr double kMeanChatBlocks = 12.8;  // Follows from the five above it.
// The pause before a conversation's next turn is log-normal. It is counted in requests, and in
// proportion to the capacity, so that a store of any size sees some come back too late.
constexpr double kMedianPausePerMib = 0.036;
constexpr double kPauseSpread = 1.1;

struct Conversation {
  uint32_t host = 0;
  std::vector<Block> blocks;
};

void grow(std::vector<Block>& blocks, uint64_t count, Author& author) {
  std::generate_n(std::back_inserter(blocks), count, [&] { return author.new_block(); });
}

}  // namespace

uint32_t draw_block_size(Random& random) {
  const double span = 1 - std::pow(1.0 * kSmallestBlock / kLargestBlock, kSizeExponent);
  return static_cast<uint32_t>(kSmallestBlock /
                               std::pow(1 - span * random.fraction(), 1 / kSizeExponent));
}

Trace generate_chat(const Recipe& recipe) {
  Author author(recipe);
  Random& random = author.random();
  std::vector<std::vector<Block>> prompts(kSystemPrompts);
  for (size_t rank = 0; rank < prompts.size(); ++rank) {
    grow(prompts[rank], 1 + (rank + 1) % kMostPromptBlocks, author);
  }
  const double median_pause = kMedianPausePerMib * static_cast<double>(recipe.capacity) / kMiB;
  std::multimap<double, Conversation> paused;
  for (double turn = 0; !author.is_done(); ++turn) {
    Conversation conversation;
    if (!paused.empty() && paused.begin()->first <= turn) {
      conversation = std::move(paused.extract(paused.begin()).mapped());
      if (random.fraction() < kChanceOfMoving) {
        conversation.host = author.any_host();
      }
    } else {
      const auto rank = static_cast<size_t>(exponential(author.random())) % prompts.size();
      conversation = {author.any_host(), prompts[rank]};
    }
    grow(conversation.blocks, 1 + random.below(kMostTurnBlocks), author);
    author.restore(conversation.host, conversation.blocks, kMeanChatBlocks);
    if (random.fraction() < kChanceOfAnotherTurn &&
        conversation.blocks.size() < kMostConversationBlocks) {
      const double pause = median_pause * log_normal(kPauseSpread, random);
      paused.emplace(turn + pause, std::move(conversation));
    }
  }
  return author.finish();
}

Trace generate_recency(const Recipe& recipe) {
  constexpr double kChanceOfNewBlock = 0.1;
  Author author(recipe);
  const double mean_distance = static_cast<double>(recipe.capacity) / kMiB;
  std::vector<Block> by_last_use;
  while (!author.is_done()) {
    const auto distance = static_cast<ptrdiff_t>(exponential(author.random()) * mean_distance);
    if (author.random().fraction() < kChanceOfNewBlock || distance >= std::ssize(by_last_use)) {
      by_last_use.push_back(author.new_block());
    } else {
      const auto reused = by_last_use.end() - 1 - distance;
      std::rotate(reused, reused + 1, by_last_use.end());
    }
    author.restore(author.any_host(), {by_last_use.back()}, 1);
  }
  return author.finish();
}

}  // namespace poolkv::bench
