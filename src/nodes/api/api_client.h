#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "io/http/url.h"
#include "model/campus/campus.h"
#include "nodes/api/sums_frame.h"
#include "protocol/seats/reports.h"

namespace grove {

class Deployment;
class ReplicaCaller;

struct ApiAddresses {
  std::vector<std::string> urls;    // One for each replica to ask, such as http://127.0.0.1:7400.
  std::string token;                // The admin token also reads.
  std::filesystem::path authority;  // PEM, for https: the server must hold a replica's certificate from it.
};

ApiAddresses api_addresses(const Deployment& deployment);

// No replica could answer in time. The message gives each one's reason.
class ApiUnavailable : public UserError {
 public:
  using UserError::UserError;
};

// Blocking calls, for one thread at a time. Each tries the replicas in turn, and throws ApiUnavailable after
// `patience` with no answer, or UserError if the request itself is refused.
class ApiClient {
 public:
  explicit ApiClient(ApiAddresses addresses, std::chrono::milliseconds patience = std::chrono::seconds(10));
  ~ApiClient();

  // GET /v1/status, from the leader if one answers. `with_map` adds the relays, links and trees.
  nlohmann::json status(bool with_map = false);
  // GET /v1/sensors, in the format that the query names.
  std::string sensors(const QueryParameters& query);
  // The numbered campus, which gives series ids their meaning. A site's token gets its slice.
  Campus campus();
  // Nothing if it is sure to be the one that has always had this version.
  std::optional<Campus> campus_unless(std::uint32_t version);
  GatewayAnswer report_host(SegmentId segment, const HostReport& report);
  // Lets empty replicas begin a log. It does nothing to one that they have.
  void found_log();
  // POST /v1/replicas. Returns its answer once the wish is committed.
  nlohmann::json change_replicas(const nlohmann::json& wish);
  // Returns once the replica of this name leads.
  void move_lead(const std::string& heir);
  // For a client of one replica. False if that is not waiting for its peers.
  bool override_wait();
  // POST /v1/campus as a dry run. Returns its answer.
  nlohmann::json try_edit(const Campus& next_version);
  // Returns the first round of `next_version`, from apply_edit, once that is committed. After a restore,
  // `lost_ids` is how many sensor ids the undone edits had, and `lost_round` where this version had begun.
  Round apply(const Campus& next_version, std::size_t lost_ids = 0, std::optional<Round> lost_round = {});
  // POST /v1/edit-progress. Returns its list of gateways.
  nlohmann::json edit_progress(const std::set<SegmentId>& segments);
  // Stops waiting for the named sensors and for those of the named segments.
  // Returns the answer of /v1/retire. A dry run changes nothing. `force` ends even a live gateway's lease.
  nlohmann::json retire(const std::vector<std::string>& sensors, const std::vector<std::string>& segments,
                        bool dry_run, bool force);
  // The same for one gateway, by the id that the status gives.
  nlohmann::json retire_gateway(const std::string& id, bool dry_run, bool force);
  // The numbers of the binding leases that have any of these sensors.
  nlohmann::json leases_of(const std::vector<std::string>& sensors, const std::vector<std::string>& segments);
  // Ends a restored log's wait: "unheard" that for gateways which it may not know of, and "accept_loss" that
  // for readings which no journal has any more.
  nlohmann::json end_restore_wait(const std::string& kind, bool dry_run);

  // The streams below go on from another replica when theirs fails, with no final round lost or repeated.
  // The first two prefer the leader, which learns of results first. They end when a callback returns false.

  // Called at each advance, and at least twice a second.
  void follow_final_below(const std::function<bool(Round final_below)>& on_notice);
  // The final rounds of `rounds` in order; an end of no_round follows for ever. Rounds between the previous
  // table and this one hold no reading. A table of no rounds comes at least twice a second.
  void follow_final_rounds(RoundRange rounds, const std::function<bool(const SumsFrame&)>& on_table);
  // GET /v1/events. `on_rows` gets whole rounds as lines of text, and no text when the stream pauses.
  void stream_rows(const QueryParameters& query, const std::function<bool(std::string_view)>& on_rows,
                   const std::function<void(std::string_view)>& on_hint = {});

 private:
  nlohmann::json call_retire(QueryParameters query, std::string body, bool dry_run, bool force);
  void prefer_leader();

  std::unique_ptr<ReplicaCaller> caller_;
};

}  // namespace grove
