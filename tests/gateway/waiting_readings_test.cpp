#include "gateway/admission/waiting_readings.h"

#include <gmock/gmock.h>

namespace grove::gateway {
namespace {

TEST(WaitingReadings, ThoseOfAWithheldSegmentAreStoredOnlyOnceItIsGained) {
  WaitingReadings waiting;
  std::vector<Bytes> notes;
  const auto stored_sensors = [&] {
    if (const std::optional<InputNote> note = waiting.take_note()) {
      if (note->replaces) notes.clear();
      notes.push_back(note->bytes);
    }
    WaitingReadings restored;
    restored.restore(notes);
    return restored.sensors();
  };
  waiting.keep_out_of_notes({2, 3});
  for (const SensorId sensor : {1, 2, 3}) waiting.add(sensor, {.steps = 7});
  waiting.take_all(3);
  EXPECT_THAT(stored_sensors(), ::testing::ElementsAre(1));
  waiting.keep_out_of_notes({});
  EXPECT_THAT(stored_sensors(), ::testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace grove::gateway
