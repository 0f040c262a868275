#include "lab/check/wait_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace grove::check {
namespace {

// Each doubling of the wait has 2^precision_bits buckets.
constexpr int precision_bits = 6;
constexpr std::size_t max_buckets = std::size_t{64 - precision_bits} << precision_bits;

std::size_t bucket_of(std::uint64_t wait) {
  const int dropped_bits = std::max(0, static_cast<int>(std::bit_width(wait)) - precision_bits - 1);
  return (static_cast<std::size_t>(dropped_bits) << precision_bits) + (wait >> dropped_bits);
}

Micros longest_in(std::size_t bucket) {
  const std::size_t dropped_bits = std::max<std::size_t>(bucket >> precision_bits, 1) - 1;
  return static_cast<Micros>(((bucket - (dropped_bits << precision_bits) + 1) << dropped_bits) - 1);
}

}  // namespace

void WaitHistogram::add(Micros wait, std::uint64_t readings) {
  if (wait == never) {
    infinite_ += readings;
    return;
  }
  const std::size_t bucket = bucket_of(std::max<Micros>(wait, 0));
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  buckets_[bucket] += readings;
}

WaitHistogram& WaitHistogram::operator+=(const WaitHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t bucket = 0; bucket < other.buckets_.size(); ++bucket) {
    buckets_[bucket] += other.buckets_[bucket];
  }
  infinite_ += other.infinite_;
  return *this;
}

std::optional<Micros> WaitHistogram::mean() const {
  if (infinite_ > 0) return never;
  Uint128 total = 0;
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket)
    total += Uint128{buckets_[bucket]} * longest_in(bucket);
  const std::uint64_t count = std::accumulate(buckets_.begin(), buckets_.end(), std::uint64_t{0});
  return count == 0 ? std::nullopt : std::optional(static_cast<Micros>(total / count));
}

std::optional<Micros> WaitHistogram::quantile(double share) const {
  const std::uint64_t total = std::accumulate(buckets_.begin(), buckets_.end(), infinite_);
  if (total == 0) return std::nullopt;
  const auto rank = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(total)));
  std::uint64_t seen = 0;
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen >= rank) return longest_in(bucket);
  }
  return never;
}

// Most buckets are empty, so each one in use is written as its distance from the last and its count.
void WaitHistogram::write(ByteWriter& out) const {
  out.number(infinite_);
  out.number(buckets_.size() - std::ranges::count(buckets_, 0U));
  std::size_t next = 0;
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    if (buckets_[bucket] == 0) continue;
    out.number(bucket - next);
    out.number(buckets_[bucket]);
    next = bucket + 1;
  }
}

WaitHistogram WaitHistogram::read(ByteReader& in) {
  WaitHistogram histogram;
  histogram.infinite_ = in.number();
  for (std::size_t left = in.count(); left > 0; --left) {
    histogram.buckets_.resize(histogram.buckets_.size() + in.number(max_buckets));
    require_format(histogram.buckets_.size() < max_buckets, "a wait is out of range");
    histogram.buckets_.push_back(in.number());
  }
  return histogram;
}

}  // namespace grove::check
