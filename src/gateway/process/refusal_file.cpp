#include "gateway/process/refusal_file.h"

#include "io/deploy/files.h"

namespace grove::gateway {

RefusedWrites RefusalFile::load(Micros unix_time) try {
  if (!exists(file_)) return {};
  const std::string text = read_text_file(file_);
  saved_.assign(text.begin(), text.end());
  return RefusedWrites::load(saved_);
} catch (const MalformedInput&) {
  RefusedWrites unknown;
  unknown.note_refused_unread(unix_time);
  return unknown;
}

void RefusalFile::save(const Bytes& bytes) try {
  if (bytes == saved_) return;
  bytes.empty() ? remove(file_) : replace_file(file_, as_text(bytes));
  saved_ = bytes;
} catch (const std::runtime_error&) {
  return;  // A full disk must not end the gateway, which still has them in memory.
}

}  // namespace grove::gateway
