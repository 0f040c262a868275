#include "store/query.h"

#include "store/block_sums.h"
#include "store/packed_run.h"
#include "store/shares.h"

namespace grove::store {
namespace {

// Says which cells go to which row, and then adds them up.
class Plan {
 public:
  Plan(const Snapshot& snapshot, const Columns& columns, Cells& out, Step step)
      : snapshot_(snapshot), columns_(columns), out_(out), step_(step) {}

  void add(const Piece& rounds) {
    if (rounds.slots.empty()) return;
    // These follow from a request, and a read changes nothing, so only the request fails.
    if (rounds.slots.end > no_round) throw UserError("the query reaches past the last round");
    if (!in_tails_.empty() && in_tails_.back().slots.end > rounds.slots.first)
      throw std::invalid_argument("the rounds of a query are out of order");
    if (const Horizon& horizon = snapshot_.manifest().horizon; rounds.slots.first < horizon.earliest())
      throw RoundsDropped(rounds.slots.first, horizon.rounds);
    in_tails_.push_back(rounds);
    if (rounds.has_row_per_slot) return add_piece(0, rounds);
    // Only the campus's first slot of a level can be whole in half of the level's length.
    std::size_t level = snapshot_.levels().count() - 1;
    const Uint128 length = Uint128{rounds.slots.size()} * snapshot_.levels().length(0);
    while (level > 0 && rounds.slots.first != 0 && 2 * length < Uint128(snapshot_.levels().length(level)))
      --level;
    split(level, rounds.slots, rounds.row);
  }

  void run(std::size_t row_count, Reuse reuse = {}) {
    out_.clear();
    out_.resize(row_count * columns_.count());
    if (in_tails_.empty()) return;
    // Rows that take slots of several levels are too unlike each other to guess the next.
    if (std::ranges::count_if(in_blocks_, [](Pieces pieces) { return !pieces.empty(); }) > 1)
      reuse.rows_ahead = 0;
    BlockSums blocks(columns_, reuse, step_);
    for (std::size_t level = 0; level < max_levels; ++level) {
      const Pieces pieces = in_blocks_[level];
      if (pieces.empty()) continue;
      for (const Block* block : snapshot_.blocks_in(level, hull(pieces.front().slots, pieces.back().slots)))
        blocks.add(*block, pieces, out_);
    }
    const RoundRange rounds = hull(in_tails_.front().slots, in_tails_.back().slots);
    for (const Tail& tail : snapshot_.tails()) {
      if (intersection(rounds, tail.rounds()).empty()) continue;
      read_in_shares(columns_, out_, reuse.spare, step_,
                     [&](const Share& share, Step step) { read_tail(tail, rounds, share, step); });
    }
  }

 private:
  void add_piece(std::size_t level, const Piece& piece) {
    if (!has_reached_kept_[level]) require_kept(level, piece.slots);
    append_piece(in_blocks_[level], piece);
  }

  void require_kept(std::size_t level, SlotRange slots) {
    const Levels& levels = snapshot_.levels();
    const Round first = levels.first_round(level, slots.first);
    has_reached_kept_[level] = first >= snapshot_.kept_from(level);
    if (has_reached_kept_[level]) return;
    slots.end = std::min(slots.end, levels.slot_of(level, snapshot_.kept_from(level) - 1) + 1);
    if (snapshot_.manifest().slots_of_seams(level, slots) != RoundSet(slots))
      throw RoundsDropped(first, snapshot_.kept_from());
  }

  void split(std::size_t level, RoundRange rounds, std::size_t row) {
    if (rounds.empty()) return;
    const SlotRange slots = snapshot_.levels().whole_slots(level, rounds);
    if (slots.empty()) return split(level - 1, rounds, row);
    const RoundRange whole = snapshot_.levels().rounds_of(level, slots);
    split(level - 1, {rounds.first, whole.first}, row);
    add_piece(level, {slots, row});
    split(level - 1, {whole.end, rounds.end}, row);
  }

  void read_tail(const Tail& tail, RoundRange rounds, const Share& share, Step step) const {
    // A step reads the clock, which takes longer than a series with a few runs.
    constexpr std::size_t runs_per_step = 64;
    std::size_t runs = runs_per_step;
    for (const Columns::Member member : share.members) {
      if (++runs >= runs_per_step) {
        step();
        runs = 0;
      }
      tail.for_each_run(member.series, rounds, [&](const PackedRun& run, RoundRange found) {
        ++runs;
        return add_run(run, found, share, member.column);
      });
    }
  }

  // Returns false, with nothing added, for a subtotal whose rounds do not all go to the same row.
  bool add_run(const PackedRun& run, RoundRange found, const Share& share, std::size_t column) const {
    for (const Piece& piece : ending_after(in_tails_, found.first)) {
      const RoundRange part = intersection(found, piece.slots);
      if (part.empty()) break;
      if (run.is_subtotal && (part != found || (piece.has_row_per_slot && found.size() > 1))) return false;
      run.add_to(share.out, part, share.place(piece.row_of(part.first), column),
                 piece.has_row_per_slot ? share.width : 0);
    }
    return true;
  }

  const Snapshot& snapshot_;
  const Columns& columns_;
  Cells& out_;
  Step step_;
  std::vector<Piece> in_tails_;                           // They have only rounds.
  std::array<std::vector<Piece>, max_levels> in_blocks_;  // The same rounds, each at one level.
  std::array<bool, max_levels> has_reached_kept_{};
};

}  // namespace

void read_rounds(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> ranges,
                 Table& out, Step step, const Reuse& reuse) {
  Plan plan(snapshot, columns, out.cells, step);
  out.column_count = columns.count();
  out.rows.clear();
  for (const RoundRange rounds : ranges) {
    plan.add({.slots = rounds, .row = out.rows.size(), .has_row_per_slot = true});
    for (Round round = rounds.first; round < rounds.end; ++round) out.rows.push_back({round, round + 1});
  }
  plan.run(out.rows.size(), reuse);
}

void read_windows(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> windows,
                  Table& out, Step step, const Reuse& reuse) {
  Plan plan(snapshot, columns, out.cells, step);
  for (std::size_t row = 0; row < windows.size(); ++row) plan.add({windows[row], row});
  out.column_count = columns.count();
  out.rows.assign(windows.begin(), windows.end());
  plan.run(windows.size(), reuse);
}

Cells read_total(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> windows,
                 Step step) {
  Cells total;
  Plan plan(snapshot, columns, total, step);
  for (const RoundRange window : windows) plan.add({window});
  plan.run(1);
  return total;
}

}  // namespace grove::store
