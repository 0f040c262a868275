#pragma once

#include "api/api_client.h"
#include "deploy/deployment.h"

namespace grove::lab {

inline ApiAddresses api_addresses(const Deployment& deployment) {
  ApiAddresses all;
  for (const ApiAddress& address : deployment.api_addresses()) {
    all.urls.push_back(address.url());
    all.token = address.token;
    all.authority = address.authority;
  }
  return all;
}

}  // namespace grove::lab
