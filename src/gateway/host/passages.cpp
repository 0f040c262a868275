#include "gateway/host/passages.h"

#include <utility>

namespace grove::gateway {
namespace {

constexpr std::size_t record_bytes = std::size_t{1} << 20;

struct RecordHead {
  bool is_snapshot = false;
  bool is_first = false;
  bool is_last = false;
  LogIndex snapshot_index = 0;

  GROVE_FIELDS(is_snapshot, is_first, is_last, snapshot_index)
};

}  // namespace

void cut_into_records(const Passage& passage, LogIndex snapshot_index, std::deque<Bytes>& records) {
  ByteView rest = passage.content;
  for (bool is_first = true; is_first || !rest.empty(); is_first = false) {
    const std::size_t size = std::min(rest.size(), record_bytes);
    ByteWriter out(records.emplace_back());
    encode(out, RecordHead{passage.is_snapshot, is_first, size == rest.size(), snapshot_index});
    out.raw(rest.first(size));
    rest = rest.subspan(size);
  }
}

LogIndex last_snapshot_index(const journal::Copy& copy) {
  const LogIndex first = copy.outline().first_index();
  for (LogIndex index = copy.last().index; index >= first; --index) {
    const Bytes content = copy.read(index).content;
    ByteReader in(content);
    if (!content.empty()) return std::max(first, decoded<RecordHead>(in).snapshot_index);
  }
  return first;
}

std::optional<Passage> PassageReader::read(const journal::Copy& copy) {
  return take(copy.read(next_).content);
}

std::optional<Passage> PassageReader::take(ByteView content) {
  ++next_;
  read_bytes_ += content.size() + sizeof(journal::Record);
  if (content.empty()) return std::nullopt;
  ByteReader in(content);
  const auto head = decoded<RecordHead>(in);
  if (head.is_first) {
    begun_ = {head.is_snapshot};
    begun_at_ = next_ - 1;
  }
  if (!begun_) return std::nullopt;
  ByteWriter(begun_->content).raw(in.rest());
  return head.is_last ? std::exchange(begun_, std::nullopt) : std::nullopt;
}

}  // namespace grove::gateway
