#pragma once

#include "gateway/admission/admission.h"
#include "gateway/mqtt/broker_reader.h"
#include "gateway/mqtt/side_session.h"

// What a side session has brought. Another gateway, or this one's own session, may have had the same
// messages. So only readings with timestamps count, and only in rounds that have none. It does no I/O.
namespace grove::gateway {

// Adds the message's readings to the batch.
void read_second_hand(const SideSession::Message& message, const MqttSettings& settings, Batch& batch);

struct SecondHandRule {
  // The messages were overheard while another gateway had the sensors, which has answered for the rounds that
  // are not this one's.
  bool was_overheard = false;
  // Nobody else will say that a reading without a timestamp is refused.
  bool tells_of_untimed = true;
};

// Call it in the step that admits the batch. A held value counts in its own round alone, since this session
// may have missed what ended it.
void screen_second_hand(Batch& batch, const Admission& admission, SecondHandRule rule);

}  // namespace grove::gateway
