#include "io/process/error_log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "io/net/line_printer.h"

namespace grove {
namespace {

class PrinterSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    printer_.print({line.data(), line.size()});
  }
  void flush_() override { printer_.catch_up(); }

  LinePrinter printer_{STDERR_FILENO, tell_of_unprinted_lines};
};

}  // namespace

void log_to_standard_error(const std::string& name) {
  spdlog::set_default_logger(spdlog::synchronous_factory::create<PrinterSink>(name));
}

void catch_up_log() { spdlog::default_logger_raw()->flush(); }

}  // namespace grove
