#include "nodes/replica/lost_log_file.h"

#include "io/deploy/files.h"
#include "io/process/upgrade.h"
#include "protocol/ledger/log_entry.h"
#include "store/block_format.h"

namespace grove {

void write_lost_log(const std::filesystem::path& data_dir, HistoryId of_backup, const LostLog& lost) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode_all(out, entry_format_version, of_backup, lost);
  store::append_checksum(bytes, 0);
  replace_file(data_dir / lost_log_name, as_text(bytes), Sync::yes);
}

std::optional<LostLog> read_lost_log(const std::filesystem::path& data_dir, HistoryId of_backup) try {
  const std::string text = read_text_file(data_dir / lost_log_name);
  ByteReader in(store::checked_content(as_bytes(text), 0));
  if (in.number() != entry_format_version || decoded<HistoryId>(in) != of_backup) return std::nullopt;
  return decoded<LostLog>(in);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace grove
