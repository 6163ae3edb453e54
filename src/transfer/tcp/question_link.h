// A link that carries a reader's questions to a mirror, and their answers back. It has no values,
// and at each end a thread that moves none. See journal/question-links.md.
//
// The reader dials, and says Hello as on any link. The mirror greets it with an empty frame. Each
// later frame is one question or one answer.
#pragma once

#include "transfer/tcp/link.h"

namespace poolkv::transfer {

class QuestionLink : public Link {
 public:
  bool has_closed() const { return has_closed_; }

 protected:
  using Link::Link;

  // False for garbage.
  virtual bool on_frame(ByteSpan body) = 0;
  Next read_frames();
  // After the Hello. Encryption authenticates too, and SipHash would add a quarter to a key's cost.
  bool needs_tags() const { return channel_->protection() == Channel::Protection::kPlain; }
  void wind_up() override { has_closed_ = true; }

 private:
  Bytes partial_frame_;
  std::atomic<bool> has_closed_ = false;
};

// The reader's end. It tells each answer as a note.
class AskingLink final : public QuestionLink {
 public:
  AskingLink(Context& context, Peer mirror, std::shared_ptr<Path> path);

  // From any thread. The question goes with the next flush. An empty one only keeps the link.
  void ask(ByteSpan question);
  void flush();
  void retire();

 private:
  bool prepare() override;
  Next exchange() override;
  bool on_frame(ByteSpan body) override;
  void wind_up() override;
  void take_questions();

  const Peer mirror_;

  std::mutex inbox_mutex_;
  Bytes inbox_;  // Frames, which wait here for the greeting.
  std::atomic<Time> last_used_ = Clock::now();
  std::atomic<bool> is_retired_ = false;

  // The rest belongs to the turn.
  bool is_greeted_ = false;
  bool awaits_answer_ = false;
};

// The mirror's end.
class AnsweringLink final : public QuestionLink {
 public:
  // The channel's handshake is over, and its Hello has been read.
  AnsweringLink(Context& context, Channel channel);

 private:
  bool prepare() override { return Clock::now() < due_.load(); }
  Next exchange() override;
  bool on_frame(ByteSpan body) override;
};

}  // namespace poolkv::transfer
