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

  Block new_block() { return new_block(draw_block_size(random_) / kSizeUnit * kSizeUnit); }
  Block new_block(uint32_t size) {
    new_bytes_ += size;
    return {trace_.keys++, size};
  }

  // The rate of requests follows from their mean length in blocks of 1 MiB, so that a long one buys
  // no pause.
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

void use_again(auto& by_last_use, ptrdiff_t distance) {
  const auto reused = by_last_use.end() - 1 - distance;
  std::rotate(reused, reused + 1, by_last_use.end());
}

// At 64 tokens a block, prompts have 200,000 tokens at the median and a million at most.
constexpr uint64_t kMedianLongBlocks = 3000;
constexpr size_t kMostLongBlocks = 16'000;
constexpr double kLongSpread = 0.7;
constexpr double kMeanLongBlocks = 3900;         // Follows from the others.
constexpr uint64_t kLongBlockBytes = 3'002'368;  // Whole pages.
constexpr uint64_t kLeastLongPromptsKept = 8;
constexpr uint64_t kMostLongTurnBlocks = 32;
constexpr double kChanceOfNewDocument = 0.15;
constexpr double kMeanSessionsBetweenTurns = 2;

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
      use_again(by_last_use, distance);
    }
    author.restore(author.any_host(), {by_last_use.back()}, 1);
  }
  return author.finish();
}

Trace generate_long_prompts(const Recipe& recipe) {
  Author author(recipe);
  Random& random = author.random();
  const uint64_t fitting = recipe.capacity / kLeastLongPromptsKept / kMedianLongBlocks;
  const auto size = static_cast<uint32_t>(
      std::clamp<uint64_t>(fitting / kSizeUnit * kSizeUnit, kSizeUnit, kLongBlockBytes));
  std::vector<std::vector<Block>> by_last_use;
  while (!author.is_done()) {
    const auto distance = static_cast<ptrdiff_t>(exponential(random) * kMeanSessionsBetweenTurns);
    size_t more = 1 + random.below(kMostLongTurnBlocks);
    if (happens(kChanceOfNewDocument, random) || distance >= std::ssize(by_last_use)) {
      by_last_use.emplace_back();
      more += static_cast<size_t>(kMedianLongBlocks * log_normal(kLongSpread, random));
    } else {
      use_again(by_last_use, distance);
    }
    std::vector<Block>& blocks = by_last_use.back();
    std::generate_n(std::back_inserter(blocks), std::min(more, kMostLongBlocks - blocks.size()),
                    [&] { return author.new_block(size); });
    author.restore(author.any_host(), blocks, kMeanLongBlocks * size / kMiB);
  }
  return author.finish();
}

}  // namespace poolkv::bench
