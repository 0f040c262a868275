#pragma once

#include <set>
#include <string>

#include "gateway/admission/admission.h"

// A *takeover* is a sensor that this journal wants, and that another source may have served meanwhile. That
// source may have counted what waits in this one's queues, so each session notes it until it has read those.
namespace grove::gateway {

// Throws MalformedInput.
std::set<SensorNumber> read_takeovers(std::span<const Bytes> notes);
std::string takeovers_key(const std::string& session);
InputNote note_of_ended_takeovers(const std::string& session, const std::set<SensorNumber>& sensors);

// For all sessions, those that are not in use too.
void note_takeovers(Admission& admission, const SensorSet& ids);
// For a new primary: those that it lacks. A sensor that is newer than the journal's `last_version` of the
// campus has been nobody else's, if the `choice` of sensors is still the same.
void note_takeovers_at_start(Admission& admission, const std::string& choice, std::uint32_t last_version);

}  // namespace grove::gateway
