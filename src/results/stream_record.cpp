#include "results/stream_record.h"

#include <algorithm>
#include <utility>

#include "results/id_code.h"

namespace grove {
namespace {

// A stretch is at most so many times as long as its end is old. That bounds what a check reads in vain.
constexpr Round length_per_age = 3;
constexpr std::size_t max_stretches = 128;
constexpr std::size_t max_borders = 16;
constexpr std::size_t max_rough_ranges = 8;

void close_narrowest_gaps(RoundSet& set) {
  while (set.ranges().size() > max_rough_ranges) {
    RoundRange narrowest{0, no_round};
    set.for_each_gap_in({set.ranges().front().first, set.end()}, [&](RoundRange gap) {
      if (gap.size() < narrowest.size()) narrowest = gap;
    });
    set.add(narrowest);
  }
}

}  // namespace

StreamRecord::StreamRecord(std::string_view text) try {
  const std::string code = from_id_code(text);
  ByteReader in(as_bytes(code));
  history_ = in.number();
  corrected_through_ = in.number();
  stretches_.resize(in.number(max_stretches));
  for (Round first = 0; Stretch & stretch : stretches_) {
    stretch.first = first += in.number(no_round - first);
    decode(in, stretch.digest);
  }
  decode(in, provisional_);
  require_format(!stretches_.empty() && provisional_.ranges().size() <= max_rough_ranges && in.done(),
                 "its record is wrong");
  rough_provisional_ = provisional_;
} catch (const MalformedInput& error) {
  throw no_id(error);
}

std::string StreamRecord::text() const {
  Bytes code;
  ByteWriter out(code);
  encode_all(out, history_, rough_provisional_.empty() ? 0 : corrected_through_, stretches_.size());
  for (Round before = 0; const auto& [first, digest] : stretches_)
    encode_all(out, first - std::exchange(before, first), digest);
  encode(out, rough_provisional_);
  return to_id_code(code);
}

std::vector<StreamRecord::Stretch>::const_iterator StreamRecord::stretch_of(Round round) const {
  return std::ranges::upper_bound(stretches_.begin() + 1, stretches_.end(), round, {}, &Stretch::first) - 1;
}

void StreamRecord::add(Round first, std::uint32_t digest) {
  if (first < stretches_.front().first) return;
  if (first <= stretches_.back().first) return take_out(first, -digest);
  for (const Round border : borders_) {
    if (stretches_.back().first < border && border < first) stretches_.push_back({border});
  }
  stretches_.push_back({first, digest});
  thin_out();
}

void StreamRecord::set_borders(std::vector<Round> rounds) {
  borders_ = std::move(rounds);
  if (borders_.size() > max_borders) borders_.erase(borders_.begin(), borders_.end() - max_borders);
}

void StreamRecord::thin_out() {
  const Round newest = stretches_.back().first;
  for (std::size_t i = stretches_.size() - 2; i > 0; --i) {
    const Round end = stretches_[i + 1].first;
    if (end - stretches_[i - 1].first > length_per_age * (newest - end) ||
        std::ranges::binary_search(borders_, stretches_[i].first))
      continue;
    stretches_[i - 1].digest += stretches_[i].digest;
    stretches_.erase(stretches_.begin() + static_cast<std::ptrdiff_t>(i));
  }
}

void StreamRecord::take_out(Round first, std::uint32_t digest) {
  stretches_[stretch_of(first) - stretches_.begin()].digest -= digest;
}

bool StreamRecord::is_empty_from(Round round) const {
  return std::all_of(stretch_of(round), stretches_.end(), [](const Stretch& one) { return one.digest == 0; });
}

void StreamRecord::add_provisional(RoundRange rounds) {
  provisional_.add(rounds);
  rough_provisional_.add(rounds);
  close_narrowest_gaps(rough_provisional_);
}

void StreamRecord::remove_provisional(RoundRange rounds) {
  provisional_.remove(rounds);
  rough_provisional_.remove({provisional_.end(), no_round});
  if (!provisional_.empty()) rough_provisional_.drop_before(provisional_.ranges().front().first);
}

}  // namespace grove
