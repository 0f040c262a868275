#include "admin/provision/past_edits.h"

#include "base/bytes.h"
#include "io/deploy/files.h"

namespace grove::admin {
namespace {

constexpr std::uint32_t kept_edits = 100;

std::filesystem::path file_of(const Deployment& deployment, std::uint32_t version) {
  return deployment.dir() / "edits" / std::to_string(version);
}

}  // namespace

void note_edit(const Deployment& deployment, const Campus& campus, Round first_round) {
  Bytes head;
  ByteWriter(head).number(first_round);
  replace_file(file_of(deployment, campus.version), std::string(as_text(head)) + encode_numbered(campus),
               Sync::yes);
  if (campus.version > kept_edits) std::filesystem::remove(file_of(deployment, campus.version - kept_edits));
}

bool has_noted_edit(const Deployment& deployment, std::uint32_t version) {
  return std::filesystem::exists(file_of(deployment, version));
}

std::optional<PastEdit> noted_edit(const Deployment& deployment, std::uint32_t version) try {
  const std::filesystem::path file = file_of(deployment, version);
  if (!std::filesystem::exists(file)) return std::nullopt;
  const std::string text = read_text_file(file);
  ByteReader in(as_bytes(text));
  const Round round = in.number(no_round);
  return PastEdit{decode_numbered(as_text(in.rest())), round};
} catch (const MalformedInput&) {
  return std::nullopt;
}

}  // namespace grove::admin
