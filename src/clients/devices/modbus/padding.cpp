#include "clients/devices/modbus/padding.h"

#include <algorithm>

namespace grove::modbus {
namespace {

// Once each such word has been checked, they are likely to be true ones, such as those of an idle meter.
constexpr std::size_t polls_for_each_later_check = 10;

struct Number {
  std::size_t address = 0;
  std::size_t words = 1;
};

// Of the block's values and scale factors, other than that at its start.
std::optional<Number> first_number_past(const Block& block, std::size_t start, std::size_t from) {
  std::optional<Number> first;
  const auto weigh = [&](Number number) {
    if (number.address > start && number.address + number.words > from &&
        (!first || number.address < first->address))
      first = number;
  };
  for (const PolledSensor& sensor : block.sensors) {
    weigh({sensor.point.start.address, sensor.point.words});
    if (sensor.point.factor && !sensor.reads_factor_apart) weigh({sensor.point.factor->address});
  }
  return first;
}

}  // namespace

std::optional<Request> PaddingCheck::request_after(const Block& block, const Words& words) {
  const ModbusPoint& first = block.sensors.front().point;
  if (is_needless_ || !first.is_in_register()) return std::nullopt;
  const std::uint16_t filler = words.back() == 0xffff ? 0xffff : 0;
  const auto is_true = [&](std::uint16_t word) { return word != filler; };
  const auto filled = std::max<std::size_t>(
      std::ranges::find_if(words.rbegin(), words.rend(), is_true).base() - words.begin(), first.words);
  // A device that wakes up is checked afresh.
  if (filled_ == words.size()) return std::nullopt;
  if (filled > filled_ || filler != filler_) *this = PaddingCheck();
  filler_ = filler;
  filled_ = std::max(filled_, filled);
  if (has_checked_all_ && ++polls_ % polls_for_each_later_check != 0) return std::nullopt;

  Request request = block.request();
  const std::size_t end = std::size_t{request.start.address} + request.count;
  doubted_from_ = request.start.address + filled_;
  const std::size_t from = std::max(doubted_from_, checked_below_);
  const std::optional<Number> next = first_number_past(block, request.start.address, from);
  if (!next) {
    has_checked_all_ = true;
    checked_below_ = 0;
    return std::nullopt;
  }
  request.start.address = next->address;
  request.count = end - request.start.address;
  checked_after_ = request.start.address + std::max<std::size_t>(filled_, next->words);
  return request;
}

PaddingCheck::Finding PaddingCheck::judge(const Request& request, const Words& answer) {
  was_silent_ = false;
  const std::size_t known = doubted_from_ - std::min<std::size_t>(doubted_from_, request.start.address);
  if (std::ranges::any_of(std::span(answer).subspan(known), [&](auto word) { return word != filler_; }))
    return Finding::padding;
  checked_below_ = checked_after_;
  if (checked_below_ >= std::size_t{request.start.address} + request.count) {
    has_checked_all_ = true;
    checked_below_ = 0;
  }
  return has_checked_all_ ? Finding::true_words : Finding::more_to_check;
}

}  // namespace grove::modbus
