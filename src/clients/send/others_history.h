#pragma once

#include <optional>
#include <string>
#include <utility>

#include "clients/send/dispatcher.h"

namespace grove::send {

// Rounds from before the deployment began wait for every sensor's history, until a source gets to the live
// rounds. This keeps a run that has only some sensors' history from going that far unasked.
class OthersHistory {
 public:
  // Keeps the references. The dispatcher's lanes have heard the deployment's clock.
  OthersHistory(const Campus& campus, const Dispatcher& dispatcher, const Timeline& clock);

  // For each round that has a row, in order. Returns why the run must stop before it.
  std::optional<std::string> reason_to_stop(Round round) {
    has_history_ |= round >= first_open_ && round < recent_from_;
    if (!has_history_ || round < end_ || std::exchange(is_live_, true)) return std::nullopt;
    return what_would_close();
  }
  // The same for all the times of a file, before any is sent.
  std::optional<std::string> reason_to_stop(const Survey& survey) const;
  // At the end of a run that has not got to the live rounds.
  void note_wait() const;

 private:
  std::optional<std::string> what_would_close() const;
  // Names the sensors in service that the run lacks, if there are any.
  std::optional<std::string> others() const;

  const Campus& campus_;
  const Dispatcher& dispatcher_;
  Timeline clock_;
  Round first_open_ = no_round;  // Earlier rows are refused anyway, as when an export is sent again.
  Round end_ = 0;                // Of the rounds before the deployment.
  Round recent_from_ = 0;        // An upload that begins just before the deployment did is no history.
  bool has_history_ = false;
  bool is_live_ = false;
};

}  // namespace grove::send
