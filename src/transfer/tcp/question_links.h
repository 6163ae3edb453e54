#pragma once

#include "transfer/tcp/question_link.h"

namespace poolkv::transfer {

// This owner's links to mirrors, and other owners' to it. Thread-safe.
class QuestionLinks {
 public:
  explicit QuestionLinks(Context& context) : context_(context) {}

  // Takes effect at the next flush.
  void ask(const Peer& mirror, ByteSpan question);
  void flush();

  // A peer has said that its link is for questions.
  void admit(Channel channel);
  void sweep(Time now);

 private:
  bool needs_new_link(const Peer& mirror, const std::shared_ptr<AskingLink>& link);

  Context& context_;

  std::mutex mutex_;
  absl::flat_hash_map<Incarnation, std::shared_ptr<AskingLink>> asking_;
  // Old links, which await their last answers until then.
  std::vector<std::pair<std::shared_ptr<AskingLink>, Time>> parting_;
  std::vector<std::shared_ptr<AskingLink>> to_flush_;
  std::vector<std::shared_ptr<AnsweringLink>> answering_;
};

}  // namespace poolkv::transfer
