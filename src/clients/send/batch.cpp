#include "clients/send/batch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

namespace grove::send {

void Batch::append(Batch later) {
  for (Entry& entry : later.entries) {
    if (!entry.known()) entry.sensor += unknown_names.size();
  }
  entries.insert(entries.end(), later.entries.begin(), later.entries.end());
  unknown_names.insert(unknown_names.end(), later.unknown_names.begin(), later.unknown_names.end());
  notes.insert(notes.end(), later.notes.begin(), later.notes.end());
  timed = later.timed;
  if (!first_line_out_of_order) first_line_out_of_order = later.first_line_out_of_order;
  then = later.then;
  failure = std::move(later.failure);
}

// A counting sort, since there are far fewer moments than entries.
void Batch::sort() {
  if (!std::exchange(first_line_out_of_order, std::nullopt)) return;
  absl::flat_hash_map<Moment, std::size_t> places;
  std::vector<Moment> moments;
  for (const Entry& entry : entries) {
    if (places[entry.moment]++ == 0) moments.push_back(entry.moment);
  }
  std::ranges::sort(moments);
  for (std::size_t earlier = 0; const Moment moment : moments)
    earlier += std::exchange(places[moment], earlier);
  std::vector<Entry> sorted(entries.size());
  for (const Entry& entry : entries) sorted[places[entry.moment]++] = entry;
  entries = std::move(sorted);
}

}  // namespace grove::send
