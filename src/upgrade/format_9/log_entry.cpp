#include "upgrade/format_9/log_entry.h"

namespace grove::format_9 {

void encode(ByteWriter& out, const SetCampus& command) {
  out.text(encode_numbered(*command.campus));
  encode_all(out, command.lost_ids_end, command.lost_round);
}

void decode(ByteReader& in, SetCampus& command) {
  command.campus = std::make_shared<const Campus>(decode_numbered(as_text(in.blob())));
  decode_all(in, command.lost_ids_end, command.lost_round);
}

void encode(ByteWriter& out, const SetPlan& command) {
  encode(out, command.plan.rounds_per_s);
  out.number(command.plan.trees.size());
  for (const Tree& tree : command.plan.trees) {
    encode(out, tree.share);
    encode(out, tree.parent);
  }
  encode(out, command.plan.home);
  encode(out, command.link_rates);
}

void decode(ByteReader& in, SetPlan& command) {
  decode(in, command.plan.rounds_per_s);
  command.plan.trees.resize(in.number<std::size_t>(max_trees));
  for (Tree& tree : command.plan.trees) {
    decode(in, tree.share);
    decode(in, tree.parent);
  }
  decode(in, command.plan.home);
  decode(in, command.link_rates);
}

LogEntry EntryReader::read(ByteView bytes) {
  ByteReader in(bytes);
  require_format(in.number() == entry_format_version, "a log entry was written by another release of Grove");
  LogEntry entry;
  decode_all(in, entry.opens_chapter, entry.term, entry.unix_time);
  require_format(entry.unix_time < never / 2, "an entry has an impossible time");  // Waits are added to it.
  if (entry.opens_chapter) *this = {};
  for (std::size_t left = in.count(); left > 0; --left) {
    decode_with(in, entry.commands.emplace_back(), [&]<class Kind>(Kind& content) {
      if constexpr (std::is_same_v<Kind, Partial>) {
        partials_.decode(in, content);
      } else {
        decode(in, content);
      }
    });
  }
  require_format(in.done(), "a log entry has bytes left over");
  return entry;
}

void EntryReader::save(ByteWriter& out) const { partials_.save(out); }

void EntryReader::load(ByteReader& in) {
  *this = {};
  partials_.load(in, true);
}

}  // namespace grove::format_9
