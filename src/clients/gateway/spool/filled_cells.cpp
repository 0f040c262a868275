#include "clients/gateway/spool/filled_cells.h"

#include <roaring/roaring.h>

#include <utility>

#include "base/assert.h"
#include "model/moments/sensor_set.h"

namespace grove::gateway {
namespace {

constexpr std::size_t empty_page_bytes = 256;

// A sensor's rounds are neighbours, so a steady or a dead sensor is one run.
std::uint32_t cell_of(Round round, SensorId sensor) {
  static_assert(max_sensor_ids * FilledCells::rounds_per_page <= std::uint64_t{1} << 32);
  return static_cast<std::uint32_t>(sensor * FilledCells::rounds_per_page +
                                    round % FilledCells::rounds_per_page);
}

RoundRange first_page_of(RoundRange rounds) {
  return {rounds.first, std::min(rounds.end, (rounds.first / FilledCells::rounds_per_page + 1) *
                                                 FilledCells::rounds_per_page)};
}

}  // namespace

void FilledCells::FreeBitmap::operator()(roaring_bitmap_s* bitmap) const { roaring_bitmap_free(bitmap); }

FilledCells::Page FilledCells::parse(ByteView stored) {
  Page page;
  page.cells.reset(stored.empty() ? roaring_bitmap_create()
                                  : roaring_bitmap_portable_deserialize_safe(
                                        reinterpret_cast<const char*>(stored.data()), stored.size()));
  require_format(page.cells != nullptr, "a page of the spool's filled cells is damaged");
  return page;
}

Bytes FilledCells::stored_form(const Page& page) {
  // Runs are smallest, but slow to add to.
  const decltype(page.cells) runs(roaring_bitmap_copy(page.cells.get()));
  roaring_bitmap_run_optimize(runs.get());
  Bytes bytes(roaring_bitmap_portable_size_in_bytes(runs.get()));
  roaring_bitmap_portable_serialize(runs.get(), reinterpret_cast<char*>(bytes.data()));
  return bytes;
}

FilledCells::Page& FilledCells::page_of(Round round) {
  const std::uint64_t number = round / rounds_per_page;
  if (const auto found = pages_.find(number); found != pages_.end()) return found->second;
  const Bytes stored = disk_->read_page({key_, number});
  opened_bytes_ += empty_page_bytes + stored.size();
  return pages_[number] = parse(stored);
}

bool FilledCells::fill(Round round, SensorId sensor) {
  GROVE_ASSERT(round / rounds_per_page >= first_kept_);
  Page& page = page_of(round);
  page.changed = true;
  return roaring_bitmap_add_checked(page.cells.get(), cell_of(round, sensor));
}

std::uint64_t FilledCells::count_filled(RoundRange within_a_page, SensorId sensor) {
  const std::uint64_t first = cell_of(within_a_page.first, sensor);
  return roaring_bitmap_range_cardinality(page_of(within_a_page.first).cells.get(), first,
                                          first + within_a_page.size());
}

bool FilledCells::fill(RoundRange rounds, SensorId sensor) {
  GROVE_ASSERT(rounds.first / rounds_per_page >= first_kept_);
  for (RoundRange rest = rounds; !rest.empty(); rest.first = first_page_of(rest).end) {
    if (count_filled(first_page_of(rest), sensor) > 0) return false;
  }
  for (; !rounds.empty(); rounds.first = first_page_of(rounds).end) {
    Page& page = page_of(rounds.first);
    page.changed = true;
    roaring_bitmap_add_range_closed(page.cells.get(), cell_of(rounds.first, sensor),
                                    cell_of(first_page_of(rounds).end - 1, sensor));
  }
  return true;
}

Round FilledCells::first_empty(Round round, SensorId sensor) {
  for (Round step = rounds_per_page; is_filled(round, sensor);) {
    const RoundRange next = first_page_of({round, round + step});
    if (count_filled(next, sensor) == next.size()) {
      round = next.end;
    } else {
      step = next.size() / 2;
    }
  }
  return round;
}

bool FilledCells::is_filled(Round round, SensorId sensor) {
  return round / rounds_per_page >= first_kept_ &&
         roaring_bitmap_contains(page_of(round).cells.get(), cell_of(round, sensor));
}

void FilledCells::add_page(std::uint64_t number, ByteView bytes) {
  Page& page = page_of(number * rounds_per_page);
  page.changed = true;
  roaring_bitmap_or_inplace(page.cells.get(), parse(bytes).cells.get());
}

void FilledCells::forget_below(Round round) {
  first_kept_ = std::max(first_kept_, round / rounds_per_page);
  pages_.erase(pages_.begin(), pages_.lower_bound(first_kept_));
}

void FilledCells::add_to(Checkpoint& checkpoint) {
  std::erase_if(pages_, [](const auto& entry) { return !entry.second.changed; });
  for (auto& [number, page] : pages_) {
    checkpoint.pages.push_back({{key_, number}, stored_form(page)});
    page.changed = false;
  }
  checkpoint.first_kept.push_back({key_, first_kept_});
  opened_bytes_ = 0;
}

}  // namespace grove::gateway
