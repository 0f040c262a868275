#include "protocol/ledger/log_entry.h"

#include "base/assert.h"

namespace grove {

void encode(ByteWriter& out, const SetCampus& command) {
  const bool is_encoded = command.prepared && !command.prepared->stored.empty();
  is_encoded ? out.text(command.prepared->stored) : out.text(encode_numbered(*command.campus));
  encode_all(out, command.lost_ids_end, command.lost_round);
}

void decode(ByteReader& in, SetCampus& command, std::shared_ptr<const PreparedCampus> expected) {
  const std::string_view stored = as_text(in.blob());
  const bool is_expected = expected && !stored.empty() && expected->stored == stored;
  command.prepared = is_expected ? std::move(expected) : PreparedCampus::from(stored);
  command.campus = command.prepared->campus;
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

Bytes EntryWriter::write(std::uint64_t term, Micros unix_time, const std::vector<Command>& commands) {
  return write(term, unix_time, commands, nullptr);
}

Bytes EntryWriter::write(OwnEntry& entry, Micros unix_time) {
  entry.echoes.resize(entry.commands.size());
  entry.codings.resize(entry.commands.size());
  return write(entry.term, unix_time, entry.commands, &entry);
}

void EntryWriter::write_partial(ByteWriter& out, const Partial& partial, OwnEntry* own,
                                std::size_t position) {
  if (const auto coding = own != nullptr ? std::move(own->codings[position]) : nullptr) {
    partials_.pass_on(out, partial, *coding);
  } else {
    partials_.encode(out, partial);
  }
  // An echo makes the encoder copy its models, which costs about as much as decoding one round.
  if (own != nullptr && partial.round_count() > 1) own->echoes[position] = partials_.echo();
  chapter_bytes_ += partial.size_bytes();
  series_end_ = std::max(series_end_, partial.cover->series.back().series + 1);
}

Bytes EntryWriter::write(std::uint64_t term, Micros unix_time, const std::vector<Command>& commands,
                         OwnEntry* own) {
  if (opens_chapter()) *this = {};
  Bytes bytes;
  ByteWriter out(bytes);
  out.number(entry_format_version);
  encode(out, chapter_entries_ == 0);
  encode(out, term);
  encode(out, std::max<Micros>(unix_time, 0));
  out.number(commands.size());
  for (const Command& command : commands) {
    out.number(command.index());
    std::visit(
        [&]<class Kind>(const Kind& content) {
          if constexpr (std::is_same_v<Kind, Partial>) {
            write_partial(out, content, own, &command - commands.data());
          } else {
            encode(out, content);
          }
          if constexpr (std::is_same_v<Kind, Supplement>) {
            // Each has a cover of its own, so a reading of a few bytes here takes hundreds there.
            for (const Partial& partial : content.partials)
              chapter_bytes_ += partial.size_bytes() + decoded_size(*partial.cover);
          }
        },
        command);
  }
  ++chapter_entries_;
  chapter_bytes_ += bytes.size();
  return bytes;
}

LogEntry EntryReader::read(ByteView bytes, const std::shared_ptr<const PreparedCampus>& expected_campus,
                           OwnEntry* own) {
  ByteReader in(bytes);
  require_format(in.number() == entry_format_version, "a log entry was written by another release of Grove");
  LogEntry entry;
  decode_all(in, entry.opens_chapter, entry.term, entry.unix_time);
  require_format(entry.unix_time < never / 2, "an entry has an impossible time");  // Waits are added to it.
  if (entry.opens_chapter) *this = {};
  const std::size_t count = in.count();
  const bool is_own = own != nullptr && own->term == entry.term;
  GROVE_ASSERT(!is_own || own->echoes.size() == count);
  for (std::size_t index = 0; index < count; ++index) {
    decode_with(in, entry.commands.emplace_back(), [&]<class Kind>(Kind& content) {
      if constexpr (std::is_same_v<Kind, Partial>) {
        if (!is_own || !own->echoes[index]) return partials_.decode(in, content);
        partials_.decode(in, content, std::get<Partial>(std::move(own->commands[index])),
                         std::move(*own->echoes[index]));
      } else if constexpr (std::is_same_v<Kind, SetCampus>) {
        decode(in, content, expected_campus);
      } else {
        decode(in, content);
      }
    });
  }
  require_format(in.done(), "a log entry has bytes left over");
  return entry;
}

std::string_view campus_at_head_of(ByteView entry) try {
  ByteReader in(entry);
  if (in.number() != entry_format_version) return {};
  LogEntry head;
  decode_all(in, head.opens_chapter, head.term, head.unix_time);
  for (std::size_t left = in.count(); left > 0; --left) {
    const std::uint64_t kind = in.number();
    if (kind == Command(SetCampus()).index()) return as_text(in.blob());
    if (kind != Command(DoubtClock()).index()) break;
    decoded<DoubtClock>(in);
  }
  return {};
} catch (const MalformedInput&) {
  return {};
}

void EntryReader::save(ByteWriter& out) const { partials_.save(out); }

void EntryReader::load(ByteReader& in) {
  *this = {};
  partials_.load(in, true);
}

}  // namespace grove
