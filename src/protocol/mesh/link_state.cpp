#include "protocol/mesh/link_state.h"

#include <array>

#include "base/assert.h"

namespace grove {
namespace {

using enum LinkState::State;
constexpr std::nullopt_t no = std::nullopt;

// clang-format off
constexpr std::array<std::array<std::optional<LinkState::State>, 7>, 9> transitions{{
  //                     survey_began    survey_sent    touched          carried     admitted session_ended lost
  /* outside         */ {to_ask,         no,            outside_touched, no,         member,  outside,      outside},
  /* outside_touched */ {to_ask_touched, no,            outside_touched, no,         member,  outside,      outside},
  /* to_ask          */ {to_ask,         asked_touched, to_ask_touched,  no,         member,  to_ask,       outside},
  /* to_ask_touched  */ {to_ask_touched, asked_touched, to_ask_touched,  no,         member,  to_ask,       outside},
  /* to_ask_live     */ {to_ask_live,    asked_live,    to_ask_live,     no,         member,  to_ask,       outside},
  /* asked           */ {to_ask,         no,            asked_touched,   asked_live, member,  asked,        outside},
  /* asked_touched   */ {to_ask_touched, no,            asked_touched,   asked_live, member,  asked,        outside},
  /* asked_live      */ {to_ask_live,    no,            asked_live,      asked_live, member,  asked,        outside},
  /* member          */ {to_ask_live,    no,            member,          no,         member,  outside,      outside},
}};
// clang-format on

}  // namespace

std::optional<LinkState::State> LinkState::next(State state, Event event) {
  return transitions.at(static_cast<std::size_t>(state)).at(static_cast<std::size_t>(event));
}

void LinkState::on(Event event) {
  const std::optional<State> after = next(state_, event);
  GROVE_ASSERT(after);
  state_ = *after;
}

}  // namespace grove
