#pragma once

#include <memory>

#include "api/api_host.h"
#include "api/api_settings.h"

namespace grove {

class ResultStore;

// Serves docs/openapi.yaml and the web page, on threads of its own, from construction to destruction.
class ApiServer {
 public:
  // Keeps the references. Throws UserError if the settings are unsafe or the port is taken.
  ApiServer(const ApiSettings& settings, ResultStore& store, ApiHost& host);
  ~ApiServer();

  int port() const;

 private:
  class Routes;
  std::unique_ptr<Routes> routes_;
};

}  // namespace grove
