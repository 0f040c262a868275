#include "lab/check/span_table.h"

#include <algorithm>

namespace grove::check {

void SpanTable::add(Round offset, const Fingerprint& fingerprint, Micros time) {
  while (offset >> span_bits_ >= max_spans) double_spans();
  const std::size_t index = offset >> span_bits_;
  if (index >= spans_.size()) spans_.resize(index + 1);
  Span& span = spans_[index];
  span.fingerprint += fingerprint;
  if (index << span_bits_ == offset) span.time = std::min(span.time, time);
}

SpanTable& SpanTable::operator+=(SpanTable other) {
  align_with(other);
  for (std::size_t index = 0; index < spans_.size(); ++index) {
    add(index << span_bits_, other.spans_[index].fingerprint, other.spans_[index].time);
  }
  return *this;
}

void SpanTable::shrink_to(std::size_t span_limit) {
  while (spans_.size() > span_limit) double_spans();
}

void SpanTable::align_with(SpanTable& other) {
  while (span_bits_ < other.span_bits_) double_spans();
  while (other.span_bits_ < span_bits_) other.double_spans();
  spans_.resize(std::max(spans_.size(), other.spans_.size()));
  other.spans_.resize(spans_.size());
}

void SpanTable::double_spans() {
  spans_.resize(spans_.size() + spans_.size() % 2);
  for (std::size_t index = 0; index < spans_.size() / 2; ++index) {
    spans_[index] = spans_[2 * index];
    spans_[index].fingerprint += spans_[2 * index + 1].fingerprint;
  }
  spans_.resize(spans_.size() / 2);
  ++span_bits_;
}

void SpanTable::write(ByteWriter& out) const {
  out.number(span_bits_);
  out.number(spans_.size());
  for (const auto& [fingerprint, time] : spans_) {
    out.number(fingerprint.readings);
    out.number(static_cast<std::uint64_t>(fingerprint.digest));
    out.number(static_cast<std::uint64_t>(fingerprint.digest >> 64));
    out.number(static_cast<std::uint64_t>(time));
  }
}

SpanTable SpanTable::read(ByteReader& in) {
  SpanTable table;
  table.span_bits_ = in.number<unsigned>(44);
  table.spans_.resize(in.number(std::min(max_spans, in.remaining())));
  for (auto& [fingerprint, time] : table.spans_) {
    fingerprint.readings = in.number();
    fingerprint.digest = in.number();
    fingerprint.digest |= Uint128{in.number()} << 64;
    time = static_cast<Micros>(in.number());
  }
  return table;
}

}  // namespace grove::check
