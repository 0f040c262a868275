#pragma once

#include "io/http/http_message.h"

namespace grove::gateway {

// InfluxDB's /query. Writers create or list their database before they write, and a gateway takes writes for
// any database, so those two statements succeed. It throws HttpError for all others, since it would not carry
// them out.
void answer_influx_query(const HttpRequest& request, HttpResponse& response);

}  // namespace grove::gateway
