#include "admin/provision/site_files.h"

#include <absl/strings/ascii.h>

#include "admin/provision/moved_segments.h"
#include "admin/provision/topology.h"
#include "io/keys/site_token.h"

namespace grove::admin {
namespace {

std::string place_of(const std::filesystem::path& file, const Deployment& deployment) {
  return file.lexically_relative(deployment.dir());
}

}  // namespace

SiteFiles::SiteFiles(const Deployment& deployment, const Campus& campus)
    : deployment_(deployment),
      campus_(campus),
      slicer_(campus),
      admin_token_(absl::StripAsciiWhitespace(read_first_line(deployment.api_token_file()))),
      moved_segments_by_host_(moved_segments_by_host(deployment)) {
  for (const std::filesystem::path& file : {deployment.summary_file(), deployment.authority_certificate()})
    common_files_[place_of(file, deployment)] = read_text_file(file);
  campus.segments.for_each([&](SegmentId id, const Segment& segment) {
    segments_by_settings_file_[place_of(deployment.settings_file(source_peer(segment)), deployment)] = id;
  });
}

void SiteFiles::add_to(Bundle& bundle, const Bundle& earlier) const {
  const SiteScope scope = scope_of(bundle.host, earlier);
  for (const auto& [id, key] : scope.keys) {
    const std::filesystem::path folder = deployment_.folder(source_peer(campus_.segments[id]));
    if (!key.is_former) add_folder(bundle, folder, place_of(folder, deployment_));
  }
  bundle.files.insert(common_files_.begin(), common_files_.end());
  bundle.files[site_token_path] = make_site_token(scope, admin_token_);
  bundle.files[numbered_campus_name] = encode_numbered(slicer_.slice(scope.segments(slicer_).value()));
}

void SiteFiles::keep_rotated_keys(Bundle& bundle, const Bundle& earlier) const {
  for (const SegmentId id : segments_with_keys_in(earlier)) {
    const Segment& segment = campus_.segments[id];
    const std::filesystem::path key = deployment_.credentials(source_peer(segment)).key;
    const auto had = earlier.files.find(place_of(key, deployment_));
    if (segment.key_generation == 0 || had == earlier.files.end() || bundle.files.contains(had->first) ||
        !exists(key) || had->second != read_text_file(key))
      continue;
    add_folder(bundle, key.parent_path(), place_of(key.parent_path(), deployment_));
  }
}

SiteScope SiteFiles::scope_of(const std::string& host, const Bundle& earlier) const {
  SiteScope scope{host, keys_of_token_in(earlier)};
  const auto key_of = [&](SegmentId id) { return SiteScope::Key{campus_.segments[id].key_generation}; };
  // A bundle of 0.7.0 has no token to tell what its machine has had.
  const SegmentIds had = segments_with_keys_in(earlier);
  for (const SegmentId id : had) scope.keys.try_emplace(id, key_of(id));
  if (const auto moved = moved_segments_by_host_.find(host); moved != moved_segments_by_host_.end()) {
    for (const SegmentId id : slicer_.segments().matching(moved->second))
      scope.keys.try_emplace(id, key_of(id));
  }
  for (auto& [id, key] : scope.keys) key.is_former = true;

  for (const SegmentId id : slicer_.segments_at(host)) {
    if (!campus_.segments[id].sensors.empty()) scope.keys[id] = key_of(id);
  }
  // Its spool may still hold readings of a segment that an edit has emptied.
  for (const SegmentId id : had) {
    const Segment& segment = campus_.segments[id];
    if (!segment.relays.empty() && segment.sensors.empty()) scope.keys[id] = key_of(id);
  }
  return scope;
}

std::map<SegmentId, SiteScope::Key> SiteFiles::keys_of_token_in(const Bundle& bundle) const {
  if (!bundle.has_site_token()) return {};
  auto keys = scope_of_site_token(bundle.files.at(site_token_path)).value_or(SiteScope()).keys;
  const Campus slice = decode_numbered(bundle.files.at(numbered_campus_name));
  // After a restore, an id may have gone to another site's segment.
  std::erase_if(keys, [&](const auto& key) {
    const Segment& then = slice.segments[key.first];
    return key.first >= campus_.segments.size() ||
           (!then.is_foreign() && then.name != campus_.segments[key.first].name);
  });
  return keys;
}

SegmentIds SiteFiles::segments_with_keys_in(const Bundle& bundle) const {
  SegmentIds ids;
  for (const auto& [path, content] : bundle.files) {
    if (const auto found = segments_by_settings_file_.find(path); found != segments_by_settings_file_.end())
      ids.insert(found->second);
  }
  return ids;
}

}  // namespace grove::admin
