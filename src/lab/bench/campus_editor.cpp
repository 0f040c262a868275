#include "lab/bench/campus_editor.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "io/deploy/files.h"
#include "io/process/tool.h"
#include "lab/cluster/process.h"

namespace grove::bench {
namespace {

using nlohmann::json;

Micros apply_added_segment(const Deployment& deployment, const std::string& beside, const std::string& name) {
  json campus = json::parse(deployment.campus_text());
  json& segments = campus.at("segments");
  const auto model =
      std::find_if(segments.begin(), segments.end(), [&](const json& one) { return one["name"] == beside; });
  if (model == segments.end())
    throw UserError(fmt::format("an edit needs a segment, and '{}' is none", beside));
  const json sensor = {{"name", name + "-sensor"}, {"metric", campus.at("metrics").at(0).at("name")}};
  segments.push_back({{"name", name},
                      {"relays", model->at("relays")},
                      {"mbps", model->at("mbps")},
                      {"tags", model->value("tags", json::object())},
                      {"sensors", json::array({sensor})}});
  const std::filesystem::path file = deployment.dir() / "edited.json";
  replace_file(file, campus.dump());
  const Micros began = lab::monotonic_now();
  run_tools({{{program_path("grove"), "apply", file, "--dir", deployment.dir()}}});
  return lab::monotonic_now() - began;
}

}  // namespace

std::shared_future<Micros> CampusEditor::add_segment_beside(const std::string& segment) {
  return last_ = std::async(std::launch::async, [deployment = deployment_, segment, earlier = last_,
                                                 name = fmt::format("bench-edit-{}", ++count_)] {
           if (earlier.valid()) earlier.wait();
           return apply_added_segment(deployment, segment, name);
         });
}

}  // namespace grove::bench
