#include "results/history_exchange.h"

#include "results/totals_codec.h"

namespace grove {
namespace {

// A peer that has kept silent while another refused so often is not waited for.
constexpr std::size_t max_refusals = 5;

enum class Kind : std::uint8_t { question, answer };

void write_rounds(ByteWriter& out, RoundRange rounds) {
  out.number(rounds.first);
  out.number(rounds.end);
}

RoundRange read_rounds(ByteReader& in) { return {in.number(no_round), in.number(no_round)}; }

}  // namespace

void HistoryExchange::ask_about_gaps(const View& view) const {
  const std::vector<RoundRange> gaps = history_.gaps(view);
  if (gaps.empty()) return;
  Bytes message;
  ByteWriter out(message);
  out.number(static_cast<std::uint64_t>(Kind::question));
  out.number(gaps.size());
  for (const RoundRange gap : gaps) write_rounds(out, gap);
  out.number(view.first_round);
  send_(every_peer, std::move(message));
}

void HistoryExchange::on_message(const View& view, std::uint32_t peer, ByteView message) {
  ByteReader in(message);
  if (in.number() == static_cast<std::uint64_t>(Kind::question)) return answer(view, peer, in);
  take_answer(view, peer, in);
}

void HistoryExchange::answer(const View& view, std::uint32_t peer, ByteReader& in) const {
  std::vector<RoundRange> gaps(in.count());
  for (RoundRange& gap : gaps) gap = read_rounds(in);
  // Release 0.3.0 does not say, and takes only whole minutes.
  const Round askers_first_round = in.done() ? no_round : in.number(no_round);
  const HistoryPart part = history_.part_for(view, gaps, askers_first_round).value_or(HistoryPart{});
  // No rounds means that it never will have them.
  if (part.rounds.empty() && view.final_below < askers_first_round) return;
  Bytes message;
  ByteWriter out(message);
  out.number(static_cast<std::uint64_t>(Kind::answer));
  write_rounds(out, part.rounds);
  for (const auto& [first, totals] : part.minutes) {
    out.number(first);
    encode_totals(totals, message);
  }
  send_(peer, std::move(message));
}

void HistoryExchange::renew_hope() {
  refusals_.clear();
  has_hope_ = peer_count_ > 0;
}

void HistoryExchange::take_answer(const View& view, std::uint32_t peer, ByteReader& in) {
  HistoryPart part{.rounds = read_rounds(in)};
  if (part.rounds.empty()) {
    if (!has_hope_) return;
    refusals_.insert(peer);
    const std::size_t refusers = std::set(refusals_.begin(), refusals_.end()).size();
    has_hope_ = refusers < peer_count_ && refusals_.count(peer) < max_refusals;
    return;
  }
  renew_hope();
  while (!in.done()) decode_totals(in, part.minutes[in.number(no_round)]);
  const std::vector<RoundRange> gaps_before = history_.gaps(view);
  history_.take(view, std::move(part));
  if (history_.gaps(view) != gaps_before) ask_about_gaps(view);
}

}  // namespace grove
