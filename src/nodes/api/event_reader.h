#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace grove {

// Splits Grove's server-sent events, whose lines end in LF, out of pieces of any size.
class EventReader {
 public:
  struct Event {
    std::string name;
    std::string id;           // Or the position that follows it.
    bool is_lasting = false;  // Of a failure: every replica would meet it.
    std::string data;         // Each line with its ending.
  };

  // Calls `visit` for each event that is now whole. Returns false as soon as `visit` does.
  bool feed(std::string_view bytes, const std::function<bool(const Event&)>& visit) {
    for (std::size_t end = 0; (end = bytes.find('\n')) != std::string_view::npos;
         bytes.remove_prefix(end + 1)) {
      std::string_view line = bytes.substr(0, end + 1);
      if (!unfinished_.empty()) line = unfinished_ += line;
      const bool wants_more = take_line(line, visit);
      unfinished_.clear();
      if (!wants_more) return false;
    }
    unfinished_ += bytes;
    return true;
  }

 private:
  bool take_line(std::string_view line, const std::function<bool(const Event&)>& visit) {
    const auto starts = [&](std::string_view field) {
      if (!line.starts_with(field)) return false;
      line.remove_prefix(field.size());
      return true;
    };
    if (starts("data: ")) {
      event_.data += line;
    } else if (starts("event: ")) {
      event_.name = line.substr(0, line.size() - 1);
    } else if (starts("id: ") || starts("position: ")) {
      event_.id = line.substr(0, line.size() - 1);
    } else if (starts("lasting: true")) {
      event_.is_lasting = true;
    } else if (line == "\n") {
      const bool wants_more = visit(event_);
      event_.data.clear();
      return wants_more;
    }
    return true;
  }

  std::string unfinished_;
  Event event_;  // The id lasts until the next one, as the standard has it.
};

}  // namespace grove
