#pragma once

#include <functional>
#include <memory>
#include <string>

#include "gateway/payloads/line_protocol.h"
#include "model/settings/api_settings.h"

namespace grove {
class HttpServer;
}

namespace grove::gateway {

class Forwarder;
class LineWriter;

struct HttpSettings {
  ApiSettings server;         // Its read token guards writes too.
  bool takes_writes = false;  // Otherwise it serves only /metrics.
  std::optional<DevicePattern> device_pattern;
};

// Serves InfluxDB's write endpoints and /metrics, on threads of its own, from construction to destruction.
class HttpInput {
 public:
  // Keeps the references. Throws UserError if the settings are unsafe or the port is taken.
  HttpInput(const HttpSettings& settings, LineWriter& writer, Forwarder& forwarder,
            std::function<std::string()> metrics);
  ~HttpInput();

  const std::string& url() const { return url_; }

 private:
  std::unique_ptr<HttpServer> server_;
  std::string url_;
};

}  // namespace grove::gateway
