#pragma once

#include <cstdint>
#include <optional>

namespace grove {

// What one end of a link knows about it. Two things change independently.
//
// The link's place in the present epoch: it is outside, waits for its turn to be asked, has been asked, or
// has answered and is a member. Each survey starts that again.
//
// Its session, which lasts from a connection or a Reset to the next, through any number of epochs. A fresh
// session holds nothing. One that is touched may hold the neighbour's partials, so its end must be told. One
// that is live has been found working by a survey, and carries our data too, even while the next survey runs.
class LinkState {
 public:
  enum class State : std::uint8_t {
    outside,
    outside_touched,
    to_ask,
    to_ask_touched,
    to_ask_live,
    asked,  // Only after a Reset, since the question touches the session.
    asked_touched,
    asked_live,
    member,  // Always live.
  };
  enum class Event : std::uint8_t {
    survey_began,   // And the link answers probes, so it is worth asking.
    survey_sent,    // Its turn has come.
    touched,        // The neighbour has used the session, or may.
    carried,        // It has sent data in answer to our question, so the link works before its echo comes.
    admitted,       // The neighbour is in this epoch too.
    session_ended,  // By a Reset or a restart, after which it may still answer the survey.
    lost,           // It is closed, silent, or too late for this epoch.
  };

  // Nothing if the event cannot happen in that state.
  static std::optional<State> next(State state, Event event);
  // The event must be possible.
  void on(Event event);

  State state() const { return state_; }
  bool is_outside() const { return state_ <= State::outside_touched; }
  bool is_to_ask() const { return state_ >= State::to_ask && state_ <= State::to_ask_live; }
  bool is_asked() const { return state_ >= State::asked && state_ <= State::asked_live; }
  bool is_member() const { return state_ == State::member; }
  bool is_live() const { return state_ == State::to_ask_live || state_ == State::asked_live || is_member(); }
  bool is_fresh() const {
    return state_ == State::outside || state_ == State::to_ask || state_ == State::asked;
  }

 private:
  State state_ = State::outside;
};

}  // namespace grove
