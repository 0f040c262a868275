#pragma once

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "io/http/http_message.h"
#include "results/row_writer.h"
#include "results/view.h"

// The parameters of a request, as docs/openapi.yaml has them. All of these throw UserError.
namespace grove {

// A misspelt parameter would otherwise give a plausible answer to another question.
void allow_only(const HttpRequest& request, std::initializer_list<std::string_view> names,
                std::initializer_list<std::string_view> more_names = {});

std::optional<std::string> text_parameter(const HttpRequest& request, const char* name);
std::optional<std::uint64_t> number_parameter(const HttpRequest& request, const char* name);
bool flag_parameter(const HttpRequest& request, const char* name, bool otherwise);
// The first of `choices` is the default.
std::string choice_parameter(const HttpRequest& request, const char* name,
                             std::initializer_list<std::string_view> choices);

Round parse_round(std::string_view text, std::string_view what, Round most = no_round - 1);
// Such as 500ms, 90s, 15m, 1h, 7d or 2w.
Micros parse_duration(std::string_view text, std::string_view what);
// RFC 3339, or Unix seconds. A date alone is its midnight in the zone, or in UTC. A time of day needs a zone,
// its own or this one.
Micros parse_time(const std::string& text, std::string_view what, std::optional<absl::TimeZone> zone = {});

std::optional<absl::TimeZone> zone_of(const HttpRequest& request);
Filter filter_of(const HttpRequest& request, const Campus& campus);
// Whether it is for a stream in which each series goes at its own pace.
bool follows_complete_rows(const HttpRequest& request);
// From `from` and `to`, or from `oldest` on.
RoundRange rounds_of(const HttpRequest& request, Round oldest);

// A request for rows.
struct Query {
  // `more_names` are the parameters that the caller reads itself.
  Query(const HttpRequest& request, const View& view, std::initializer_list<std::string_view> more_names);

  Listing listing(Quota* spare_bytes = nullptr) const { return Listing(window, calendar, spare_bytes); }
  Selection selection(const View& view) const;
  RowWriter writer(Selection selection) const;
  // The `to` with which a reader that goes on takes in no newer rounds, or no_round.
  Round pinned_end(const View& view) const;
  // For when retention may have passed the start. It stays if the reader named it, or has had rows already.
  void move_start_to_kept(const View& view);
  // A first window that will outlast the retention starts with a minute, so that its reader can resume.
  void prepare_to_follow(const View& view);

  RoundRange rounds;
  std::string cursor;  // The id that it goes on from, if that is more than a round.
  std::string record;  // What the stream had sent by then, if the reader gave that.
  // Unless it follows, the answer leaves out rounds from here on, though a window may close later.
  Round horizon = no_round;
  Filter filter;
  Micros window = 0;  // As Listing takes it.
  Calendar calendar;
  std::string zone_name;  // As the reader gave it, or empty.
  bool only_final = false;
  RowChoice choice;
  Format format = Format::json;
  bool as_array = false;  // JSON rows go in an array, and not on lines of their own.

 private:
  void choose_rounds(const HttpRequest& request, const View& view);

  std::optional<Round> movable_start_;
};

}  // namespace grove
