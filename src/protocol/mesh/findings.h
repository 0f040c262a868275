#pragma once

#include "protocol/wire/messages.h"

namespace grove {

// Brings the leader's findings, which are an echo of all that it reaches, up to date with a survey's echo.
void update_findings(Echo& findings, const Survey& survey, Echo echo);
void update_findings(Echo& findings, const RateNews& news);

std::vector<OtherRelease> other_releases_in(const Echo& findings);

}  // namespace grove
