#pragma once

#include <vector>

#include "base/bytes.h"
#include "lab/check/fingerprint.h"

namespace grove::check {

// A fingerprint for each span of rounds, counted from a run's first. Spans start one round long, and
// double whenever there would be more than a limit, so a run of any length fits.
class SpanTable {
 public:
  struct Span {
    Fingerprint fingerprint;
    Micros time = never;  // The earliest that was given for the span's first round.
  };

  static constexpr std::size_t max_spans = std::size_t{1} << 20;

  void add(Round offset, const Fingerprint& fingerprint, Micros time = never);
  SpanTable& operator+=(SpanTable other);
  void shrink_to(std::size_t span_limit);
  // Makes both tables' spans the same rounds.
  void align_with(SpanTable& other);

  const std::vector<Span>& spans() const { return spans_; }
  Round span_rounds() const { return Round{1} << span_bits_; }

  void write(ByteWriter& out) const;
  static SpanTable read(ByteReader& in);
  friend void encode(ByteWriter& out, const SpanTable& table) { table.write(out); }
  friend void decode(ByteReader& in, SpanTable& table) { table = read(in); }

 private:
  void double_spans();

  unsigned span_bits_ = 0;
  std::vector<Span> spans_;
};

}  // namespace grove::check
