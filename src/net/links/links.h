// The control links of one process: authenticated, ordered frames to and from masters.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <set>
#include <shared_mutex>

#include "base/ids.h"
#include "net/io/dialer.h"
#include "net/io/listener.h"
#include "net/io/moved_name.h"
#include "net/links/handshake.h"
#include "net/links/link.h"

namespace poolkv::net {

struct Peer {
  Side side{};          // Ours.
  std::string address;  // As it was given to `dial`, or where the connection came from.
  Role role{};          // Proved by its certificate, if there are credentials.
  std::string name;     // Its own word.
  Format format{};      // Of the link's frames, once it is up.
};

class Links;

// Called on the loop's thread, and never from within a call to `Links`.
class LinkEvents {
 public:
  virtual ~LinkEvents() = default;

  // A peer has proved its role, and offers these formats. An error refuses it.
  virtual Result<> vet(Role /*role*/, FormatRange /*offered*/) { return {}; }

  // If a peer that has greeted is given another home, its link moves there with its id, and only
  // that one's events hear of it.
  virtual Links* home_for(const Peer& /*peer*/) { return nullptr; }

  virtual void on_link_up(LinkId link, const Peer& peer) = 0;
  virtual bool on_frame(LinkId link, ByteSpan payload) = 0;  // False: garbage, close the link.
  virtual void on_link_down(LinkId link) = 0;                // Once for each link that was up.

  // Why a link ended or never came up, without repeats. It is logged, unless this is overridden.
  virtual void on_trouble(const Peer& peer, const Error& reason);
};

// Frames arrive whole and in order, or the link goes down. A link also goes down when it has been
// silent for some seconds, or when what it is given leaves too slowly.
class Links {
 public:
  Links(EventLoop& loop, Handshake self, Credentials credentials, LinkEvents& events);
  ~Links();

  // Admits the links that come to `socket`, which is from `listen_on`.
  void accept_from(Fd socket);

  // Keeps a link to the master at each of these addresses, and to no other.
  void dial(const std::vector<std::string>& addresses);

  // Where each master may be, by name. One that answers at another address is refused: whoever held
  // a dead master's port for a moment could otherwise keep its callers linked to a different one.
  using Directory = std::multimap<std::string, std::string>;
  void set_directory(Directory directory);

  // Where the host name that this link was dialled by leads now, if that is another host. The link
  // itself stays. Only these calls ask the name server, and they never wait for it.
  std::optional<std::string> new_address_of(LinkId link, Time now);

  // Any thread may call these. They never block, and do nothing if the link is down.
  void send(LinkId link, ByteSpan payload);  // Writes to the socket at once, if it has room.
  size_t backlog(LinkId link);               // Bytes that the socket has had no room for.
  // Of links that are up, too.
  void require_format(Format oldest) { oldest_ = std::max(oldest, self_.formats.oldest); }
  void close(LinkId link);  // A dialled link comes back, under a new id.

 private:
  struct Entry {
    std::shared_ptr<Link> link;
    Peer peer;
    Admission admission;
    bool up = false;
    Links* moving_to = nullptr;
    uint64_t ticks = 0;
    int silent_ticks = 0;
    int ticks_without_frame = 0;
    std::shared_ptr<MovedName> moved_name;
  };

  void admit(Fd socket, const Address& from);
  LinkId add(Fd socket, const Peer& peer);
  void insert(LinkId id, Entry entry);
  Entry extract(LinkId id);
  void move_away(LinkId id);
  void adopt(LinkId id, Entry entry);
  void on_events(LinkId id, uint32_t epoll_events);
  Result<> deliver(LinkId id, Entry& entry);
  Result<> greet(LinkId id, Entry& entry, ByteSpan payload);
  Handshake handshake() const;
  Result<> check_address(const Peer& peer) const;
  void tick();
  static bool has_stalled(const Entry& entry);
  void remove(LinkId id, Error reason);
  void report(const Peer& peer, const Error& reason);
  std::shared_ptr<Link> find(LinkId id);

  EventLoop& loop_;
  const Handshake self_;
  std::atomic<Format> oldest_;
  const Credentials credentials_;
  LinkEvents& events_;

  std::shared_mutex mutex_;  // Only the loop's thread changes `entries_`, so it reads without.
  absl::node_hash_map<LinkId, Entry> entries_;
  std::set<LinkId> strangers_;  // Accepted and not yet up, oldest first.
  Time next_report_;

  std::optional<Listener> listener_;
  Directory directory_;
  Dialer dialer_;
  Timer ticker_;
  std::vector<LinkId> unfinished_;
  Timer finisher_;
};

}  // namespace poolkv::net
