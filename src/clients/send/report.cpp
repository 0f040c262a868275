#include "clients/send/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "base/errors.h"
#include "io/tabular/cell_text.h"

namespace grove::send {
namespace {

constexpr std::size_t buffer_bytes = std::size_t{256} << 10;

}  // namespace

Report::Report() : buffer_("round,sensor,verdict\n"), used_(buffer_.size()) { buffer_.resize(buffer_bytes); }

std::string Report::label(std::string_view sensor) { return fmt::format(",{},", csv_cell(sensor)); }

void Report::print(std::int64_t round, std::string_view label, Verdict verdict) {
  if (round != round_) {
    round_ = round;
    round_text_ = fmt::format_int(round).c_str();
  }
  const std::string_view word = to_string(verdict);
  const std::size_t size = round_text_.size() + label.size() + word.size() + 1;
  if (used_ + size > buffer_.size()) {
    write_out();
    buffer_.resize(std::max(buffer_.size(), size));
  }
  char* out = &buffer_[used_];
  for (const std::string_view part : {std::string_view(round_text_), label, word})
    out = std::ranges::copy(part, out).out;
  *out = '\n';
  used_ += size;
  ++printed_;
  ++counts_[static_cast<std::size_t>(verdict)];
}

void Report::print_held(Round round, SensorId sensor, std::string_view label, Verdict verdict) {
  if (const auto answer = held_.take(round, sensor, verdict))
    print(static_cast<std::int64_t>(answer->round), label, answer->verdict);
}

// It may run inside the client's callback, so it leaves throwing to flush().
void Report::write_out() {
  if (std::fwrite(buffer_.data(), 1, used_, stdout) != used_ || std::fflush(stdout) != 0)
    write_error_ = errno;
  used_ = 0;
}

void Report::flush() {
  if (used_ > 0) write_out();
  if (write_error_ != 0)
    throw UserError(fmt::format("cannot write the verdicts: {}", std::strerror(write_error_)));
}

void Report::note(std::string_view text) { fmt::print(stderr, "grove: {}\n", text); }

void Report::note_summary() const {
  std::string summary = fmt::format("{} of {} readings saved", counts_[0], printed_);
  for (std::size_t kind = 1; kind < verdict_kinds; ++kind) {
    if (counts_[kind] > 0)
      summary += fmt::format(", {} {}", counts_[kind], to_string(static_cast<Verdict>(kind)));
  }
  if (held_.repeats() > 0)
    summary += fmt::format("; {} of {} repeats of held values saved", held_.saved_repeats(), held_.repeats());
  note(summary);
}

}  // namespace grove::send
