// Prints format 10 from the sources of release 0.1, with which scripts/build-released compiles it.
#include "consensus/storage/file_disk.cc"
#include "format_10.h"
#include "master/core/shard_state/shard_snapshot.cc"
#include "master/daemon/server.cc"

namespace poolkv::formats {

struct ReleasedCodec {
  template <class T>
  bool has() const {
    return true;
  }

  std::optional<Bytes> bytes_of(const auto& value) const { return encode(value); }
};

}  // namespace poolkv::formats

int main() {
  using namespace poolkv;
  formats::print_line("a greeting", net::encode_greeting({net::Role::kOwner, "o1"}));
  Bytes request;
  transfer::append_request(transfer::Ping{}, request);
  transfer::FrameMac().sign(request);
  formats::print_line("a transfer link's first frame", request);
  formats::print_line("a marked number", encode(uint8_t{1}));

  formats::Recorder recorder(formats::ReleasedCodec{});
  formats::record_format_10<consensus::Label, master::Piece, master::Introduction, master::Bulletin,
                            pool::Greeting>(recorder);
}
