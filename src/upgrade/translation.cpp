#include "upgrade/translation.h"

#include "upgrade/former_owners.h"

// Each function mirrors the `save` of the servers' class of that name. A part whose layout is still that of
// format 9 saves itself.
namespace grove::upgrade {
namespace {

// Of the leases that have ended.
Round end_of_settled_repeats(const format_9::Ledger& ledger) {
  Round end = 0;
  for (const auto& [token, lease] : ledger.leases().ended()) {
    if (lease.seating) end = std::max(end, lease.repeated_below);
  }
  return end;
}

}  // namespace

Bytes Translation::checkpoint(const format_9::Replay& state, std::uint32_t version_at_log_start) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.number(written_format);
  write(out, state.ledger);
  state.reader.save(out);
  state.activity.save(out);
  state.tokens.save(out);
  write_unknown_owners(out, state, state.ledger.pace_, version_at_log_start);
  state.tags.save(out);
  encode(out, state.forks);
  state.repeats.save(out);
  return bytes;
}

void Translation::write(ByteWriter& out, const format_9::Ledger& ledger) {
  constexpr bool has_campus = true;
  encode_all(out, has_campus, ledger.campus_, ledger.effective_rounds_, ledger.clock_);
  ledger.frontiers_.save(out);
  ledger.leases_.save(out);
  encode_all(out, ledger.plan_, ledger.present_, ledger.readings_end_, ledger.strays_, ledger.roll_call_,
             ledger.founded_unix_, ledger.may_lack_edits_, ledger.journals_, ledger.editable_from_,
             ledger.complete_at_restore_);
  ledger.stand_ins_.save(out);
  ledger.seats_.save(out);
  out.number(end_of_settled_repeats(ledger));
  out.number(0);  // It has no gaps.
  encode_all(out, ledger.pace_, ledger.survivors_);
  // No source could state a replay, and the last two rounds with readings were not kept.
  encode_all(out, RoundSet(), Round{0});
  encode_all(out, Round{0}, Round{0});
}

void Translation::write(ByteWriter& out, const format_9::LostLog& lost) {
  constexpr bool has_edits = false;
  encode_all(out, lost, has_edits);
}

}  // namespace grove::upgrade
