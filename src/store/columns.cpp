#include "store/columns.h"

#include "base/assert.h"

namespace grove::store {

Columns::Columns(std::vector<Member> members, std::size_t count) : count_(count) {
  GROVE_ASSERT(std::ranges::all_of(members, [&](Member member) { return member.column < count; }));
  if (!std::ranges::is_sorted(members, {}, &Member::series)) std::ranges::sort(members, {}, &Member::series);
  members_ = std::make_shared<const std::vector<Member>>(std::move(members));
}

Columns Columns::each_of(std::span<const SeriesId> series) {
  std::vector<Member> members;
  for (const SeriesId one : series) members.push_back({one, static_cast<std::uint32_t>(members.size())});
  return {std::move(members), series.size()};
}

Columns Columns::sum_of(std::span<const SeriesId> series) {
  std::vector<Member> members;
  for (const SeriesId one : series) members.push_back({one, 0});
  return {std::move(members), 1};
}

bool Columns::operator==(const Columns& other) const {
  static_assert(std::has_unique_object_representations_v<Member>);
  const auto own = std::as_bytes(members());
  const auto others = std::as_bytes(other.members());
  return count_ == other.count_ && own.size() == others.size() &&
         (own.data() == others.data() || std::equal(own.begin(), own.end(), others.begin()));
}

}  // namespace grove::store
