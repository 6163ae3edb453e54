// `record-format N` prints format N, as this tree encodes it.
#include "base/format_mark.h"
#include "consensus/storage/label.h"
#include "format_10.h"
#include "master/core/notes.h"
#include "master/core/shard_state/snapshot_pieces.h"
#include "master/daemon/introduction.h"
#include "owner/disk/index_format.h"
#include "owner/disk/witness_files.h"
#include "protocol/mirror_question.h"
#include "protocol/summons.h"

namespace poolkv::formats {
namespace {

struct CodecOfFormat {
  template <class T>
  bool has() const {
    return codec::first_format<T>() <= format;
  }

  template <class T>
  std::optional<Bytes> bytes_of(const T& value) const {
    if constexpr (std::is_same_v<T, Format>) {
      if (value > format) {
        return std::nullopt;
      }
    } else if constexpr (codec::GrownEnum<T>) {
      if (codec::value_in(format, value) != value) {
        return std::nullopt;
      }
    }
    return encode(value, format);
  }

  Format format;
};

void record(Format format) {
  print_line("a greeting", net::encode_handshake({net::Role::kOwner, "o1", {Format::k10, format}}));
  Bytes request;
  transfer::FrameWriter().append(transfer::Ping{}, format, request);
  transfer::FrameMac().sign(request);
  print_line("a transfer link's first frame", request);
  print_line("a marked number", encode_marked(uint8_t{1}, format));

  Recorder recorder(CodecOfFormat{format});
  record_format_10<consensus::Label, master::Piece, master::Introduction, master::RelayedRoster,
                   pool::Handshake>(recorder);
  if (format >= Format::k11) {
    recorder.record<FormatRange>("FormatRange");
    recorder.record<protocol::Lent>("protocol::Lent");
    recorder.record<owner::HeaderSeal>("owner::HeaderSeal");
    recorder.record<master::MasterNote>("master::MasterNote");
    recorder.record<owner::IndexHeader>("owner::IndexHeader");
    recorder.record<owner::StoredRow>("owner::StoredRow");
  }
  if (format >= Format::k12) {
    recorder.record<protocol::Summons>("protocol::Summons");
    recorder.record<owner::StoredWitnessRecord>("owner::StoredWitnessRecord");
  }
  if (format >= Format::k13) {
    recorder.record<owner::StoredTail>("owner::StoredTail");
    recorder.record<protocol::AskMirror>("protocol::AskMirror");
  }
}

}  // namespace
}  // namespace poolkv::formats

int main(int argc, char** argv) {
  POOLKV_CHECK(argc == 2);
  poolkv::formats::record(static_cast<poolkv::Format>(std::stoi(argv[1])));
}
