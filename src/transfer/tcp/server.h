// The sending half of the transport. It lets receivers in, and passes the core's answers to them.
#pragma once

#include "transfer/tcp/question_links.h"
#include "transfer/tcp/serve_link.h"

namespace poolkv::transfer {

// Thread-safe.
class Server : private ServeLink::Listener {
 public:
  Server(Context& context, QuestionLinks& questions) : context_(context), questions_(questions) {}

  void accept_from(Fd listener);

  // Takes effect at the next flush. No extent declines.
  void answer(ServeId id, std::optional<Extent> from);
  void flush();

  void sweep(Time now);

 private:
  struct Door : Task, std::enable_shared_from_this<Door> {
    Door(Server& server, Fd socket) : server(server), socket(std::move(socket)) {}

    void run() override { server.accept_one(*this); }

    Server& server;
    const Fd socket;
    std::atomic<bool> is_resting = false;  // Out of descriptors, until the next sweep.
  };

  void accept_one(Door& door);
  void await_connections(Door& door);
  ServeId new_serve(ServeLink& link) override;
  void on_link_for_questions(Channel channel) override { questions_.admit(std::move(channel)); }
  void on_finished(ServeLink& link) override;

  Context& context_;
  QuestionLinks& questions_;

  std::mutex mutex_;
  std::vector<std::shared_ptr<Door>> doors_;
  std::deque<std::weak_ptr<ServeLink>> newest_;
  absl::flat_hash_map<ServeLink*, std::shared_ptr<ServeLink>> links_;
  absl::flat_hash_map<ServeId, ServeLink*> unanswered_;
  ServeId last_serve_{};
  std::vector<std::shared_ptr<Link>> to_wake_;
};

}  // namespace poolkv::transfer
