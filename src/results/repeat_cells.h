#pragma once

#include "model/moments/supplement.h"
#include "results/view.h"
#include "store/query.h"
#include "store/store.h"

// Each repeat of a held value is either in a view's snapshot or among its previews.
namespace grove {

// Adds the cells and marks of repeats as an AppliedEntry has them.
void add_repeats(store::Batch& batch, std::span<const Repeat> repeats, const Campus& campus);

// Adds them to a table that was read from the snapshot.
void add_previews(const View& view, const store::Columns& columns, store::Table& table);
// Those of these rounds that have a preview which the reader may see.
RoundSet previewed(const View& view, RoundRange rounds);
// The sensors that have one in this round.
std::vector<SensorId> previewed_sensors(const View& view, Round round);

}  // namespace grove
