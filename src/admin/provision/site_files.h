#pragma once

#include "admin/bundle/bundle.h"
#include "io/deploy/deployment.h"
#include "model/campus/site_scope.h"

namespace grove::admin {

// Makes the files that a machine gets for its gateways. Thread-safe.
class SiteFiles {
 public:
  // Keeps the references.
  SiteFiles(const Deployment& deployment, const Campus& campus);

  // Adds its segments' keys, its token and its slice of the campus.
  void add_to(Bundle& bundle, const Bundle& earlier) const;
  // For an earlier bundle that may not have been installed. Its machine needs those keys to hand over.
  void keep_rotated_keys(Bundle& bundle, const Bundle& earlier) const;

 private:
  SiteScope scope_of(const std::string& host, const Bundle& earlier) const;
  std::map<SegmentId, SiteScope::Key> keys_of_token_in(const Bundle& bundle) const;
  SegmentIds segments_with_keys_in(const Bundle& bundle) const;

  const Deployment& deployment_;
  const Campus& campus_;
  Slicer slicer_;
  std::string admin_token_;
  std::map<std::string, std::string> common_files_;
  std::map<std::string, SegmentId> segments_by_settings_file_;
  std::map<std::string, std::vector<std::string>> moved_segments_by_host_;
};

}  // namespace grove::admin
