#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "io/http/quota.h"
#include "nodes/api/backend.h"

namespace grove {

// An open answer to one reader. Each reads at its own pace, so a slow one holds up nothing.
class Stream {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds heartbeat{250};
  static constexpr std::size_t flush_bytes = 256 << 10;

  Stream(const Backend& backend, const HttpResponse::Sink& sink, const std::stop_token& cancellation)
      : backend_(backend), sink_(sink), cancellation_(cancellation) {}

  // Reads through the view take turns from now on. However long they take, `speak` is called whenever
  // the stream has been silent for a heartbeat.
  void attend(View& view, std::function<void()> speak);

  // These return false once the stream must close.
  bool send(std::string_view bytes);
  // Moves `view` on as soon as more is final, or after `patience`. A replica that hears of nothing checks
  // that it is not cut off, so that its readers turn to another.
  bool wait(View& view, std::chrono::milliseconds patience = heartbeat);

 private:
  const Backend& backend_;
  const HttpResponse::Sink& sink_;
  std::stop_token cancellation_;
  Clock::time_point last_sent_ = Clock::now();
  Clock::time_point proved_at_;  // The last read barrier began then, and after this entry.
  LogIndex proved_through_ = 0;
  std::function<void()> speak_;
  Pace pace_{backend_.store.turns(), cancellation_, [this] {
               if (Clock::now() - last_sent_ >= heartbeat) speak_();  // Readers take silence for a failure.
             }};
};

// The routes whose answers stay open.
class Streams {
 public:
  // Each reads and formats for itself, so their work is bounded like that of queries.
  static constexpr std::size_t max_streams = 32;
  // Besides those, for the dashboards of single sites: streams of a few series that tags have picked.
  static constexpr std::size_t max_narrow_streams = 512;
  static constexpr std::size_t max_narrow_series = 256;

  // A page of rows. A file cannot say that more follows, so without a `limit` it has all pages.
  void results(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void events(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void sums(const Backend& backend, const HttpRequest& request, HttpResponse& response);

 private:
  // `content_type` is null if the response has one.
  void open(const Backend& backend, const HttpRequest& request, const char* content_type,
            std::function<void(Stream&)> write, HttpResponse& response, bool is_narrow = false);

  Quota places_{max_streams};
  Quota narrow_places_{max_narrow_streams};
};

}  // namespace grove
