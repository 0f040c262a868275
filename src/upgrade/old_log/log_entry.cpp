#include "upgrade/old_log/log_entry.h"

namespace grove::old {

void decode(ByteReader& in, SetCampus& command) {
  command.campus = std::make_shared<const Campus>(decode_numbered(as_text(in.blob())));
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

LogEntry EntryReader::read(ByteView bytes, const Campus* campus) {
  ByteReader in(bytes);
  LogEntry entry{.format_version = in.number()};
  require_format(entry.format_version >= 1 && entry.format_version <= entry_format_version,
                 "a log entry was written by a newer release of Grove");
  const auto flag_since_format_2 = [&] { return entry.format_version >= 2 && decoded<bool>(in); };
  decode(in, entry.opens_chapter);
  decode(in, entry.term);
  decode(in, entry.unix_time);
  if (entry.opens_chapter) *this = {};
  for (std::size_t left = in.count(); left > 0; --left) {
    switch (in.number(std::variant_size_v<Command> - 1)) {
      case 0:
        if (entry.format_version == 1) {
          entry.commands.emplace_back(format_1_partials_.decode(in, campus));
        } else {
          partials_.decode(in, std::get<Partial>(entry.commands.emplace_back(Partial{})));
        }
        break;
      case 1:
        entry.commands.emplace_back(
            AttachSource{decoded<SegmentId>(in), decoded<Attach>(in), flag_since_format_2(),
                         entry.format_version >= 2 ? decoded<Bequest>(in) : Bequest{},
                         entry.format_version >= 3 && decoded<bool>(in),
                         entry.format_version >= 4 ? decoded<Dating>(in) : Dating{},
                         entry.format_version >= 4 ? decoded<std::optional<Claim>>(in) : std::nullopt});
        break;
      case 2:
        entry.commands.emplace_back(Expire{decoded<SensorSet>(in), flag_since_format_2()});
        break;
      case 3: {
        const Campus* next =
            std::get<SetCampus>(entry.commands.emplace_back(decoded<SetCampus>(in))).campus.get();
        if (campus == nullptr || next->version > campus->version) campus = next;
        break;
      }
      case 4:
        entry.commands.emplace_back(decoded<SetPlan>(in));
        break;
      case 5:
        entry.commands.emplace_back(entry.format_version >= 5 ? decoded<Supplement>(in)
                                                              : decode_supplement_before_format_5(in));
        break;
      case 6:
        entry.commands.emplace_back(decoded<FoundStrays>(in));
        break;
      case 7:
        entry.commands.emplace_back(decoded<AwaitEdit>(in));
        break;
      default:
        entry.commands.emplace_back(decoded<DoubtClock>(in));
    }
  }
  require_format(in.done(), "a log entry has bytes left over");
  return entry;
}

void EntryReader::load(ByteReader& in, std::uint64_t checkpoint_format) {
  *this = {};
  format_1_partials_.load(in);
  if (checkpoint_format >= 2) partials_.load(in, checkpoint_format >= 3);
}

}  // namespace grove::old
