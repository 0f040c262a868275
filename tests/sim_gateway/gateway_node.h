#pragma once

#include <list>
#include <map>
#include <optional>

#include "gateway/admission/steward.h"
#include "gateway/host/sensor_choice.h"
#include "gateway/host/uplink.h"
#include "sim/world.h"
#include "sim_gateway/broker_input.h"
#include "support/memory_spool_disk.h"

namespace grove::sim {

struct GatewaySetup {
  gateway::SensorChoice choice;
  gateway::IntakeSettings intake;
  gateway::MqttSettings mqtt;
  gateway::Mappings mappings;
  bool sees_directory = false;  // It then hears of an edit without asking.
  bool reaches_api = false;
};

// A gateway's real logic on a disk whose writes take time, and are cut short by a crash.
class GatewayNode final : private gateway::UplinkHost, private Process {
 public:
  struct Reply {
    bool is_success = false;
    std::set<std::pair<std::string_view, Micros>>
        taken;  // Otherwise, the names and times of its good values.
    Answer answer;
  };

  // Keeps the references. The broker may be null.
  GatewayNode(World& world, std::string name, GatewaySetup setup, BrokerNode* broker, Diary& diary);

  // Attaches as release 0.2.0 did, with a lease that does not bind, and stops with a spool of format 1 that
  // holds these steps for the segment's first sensor in this round. False if no lease was granted in time.
  bool run_former_release(const Segment& segment, Round round, std::uint64_t steps);
  void start();
  void crash();
  // As at SIGTERM and SIGUSR1. It exits in its own time.
  void stop();
  void hand_over();
  void set_frozen(bool is_frozen);
  // Starts or thaws it, as after an absence too long to be a restart.
  void come_back();
  // Like an HTTP request. There is no reply in place of a 503.
  void post(std::string_view lines, std::function<void(const Reply&)> on_reply);

  // For the story of a stall.
  void log_spool();

  const std::string& name() const { return name_; }
  bool up() const { return admission_.has_value(); }
  bool runs() const { return up() && !is_frozen_; }
  bool is_ordered_away() const { return up() && steward_.order() != gateway::Steward::Order::run; }
  bool serves() const {
    return runs() && !is_ordered_away() && admission_->ownership.phase() == gateway::Phase::serving;
  }
  bool is_drained() const { return !up() || admission_->spool.reading_count() == 0; }
  bool has_made(std::uint64_t token) const { return tokens_.contains(token); }
  const std::vector<gateway::Undelivered>& undelivered() const { return disk_.undelivered; }

  Micros clock_error = 0;

 private:
  struct Link {
    Host* host = nullptr;
    std::vector<NodeId> relays;
    std::optional<gateway::Uplink> uplink;
    bool had_waves = false;  // At the last tick.
  };
  struct Request {
    std::shared_ptr<const gateway::SensorTable> table;
    gateway::Batch batch;
    std::function<void(const Reply&)> on_reply;
    std::optional<gateway::Errand> errand;
  };

  Micros unix_time() override { return true_clock_offset + stage_.network.now() + clock_error; }
  std::uint64_t new_token() override { return *tokens_.insert(stage_.random.bits() / 4 | 1).first; }
  void request_write() override;
  void request_campus() override;
  void note(SegmentId segment, const std::string& text) override;

  gateway::Instant now() override { return {stage_.network.now(), unix_time()}; }
  Answer answer() override;
  gateway::Admission& admission() override { return *admission_; }
  std::shared_ptr<const gateway::SensorTable> table() override { return table_; }
  bool has_room() override;
  bool advance(gateway::Errand& errand) override;
  void poll_inputs() override;

  void later(Micros delay, std::function<void()> action);
  std::shared_ptr<const Campus> own_slice() const;
  void serve();
  void renew_links();
  void tick();
  void tally_waves();
  void follow_steward();
  void ask_api(std::uint64_t witness, std::uint64_t doubts);
  void stop_taking();
  void exit_when_done();
  bool is_finished(Request& request);
  void end_write();
  bool has_in_first_history(std::string_view name) const;
  void read_verdicts(std::string_view lines);

  World& stage_;
  std::string name_;
  GatewaySetup setup_;
  BrokerNode* broker_;
  Diary& diary_;
  testing::MemorySpoolDisk disk_;
  std::shared_ptr<const Campus> campus_;
  std::set<std::uint64_t> tokens_;
  std::optional<Micros> served_at_;
  Micros returned_at_ = 0;
  std::uint64_t life_ = 0;

  // These end with the process.
  std::optional<gateway::Admission> admission_;
  std::shared_ptr<const gateway::SensorTable> table_;
  std::map<SegmentId, Link> links_;
  gateway::Steward steward_;
  std::uint64_t witnesses_ = 0;  // Only the last counts.
  std::optional<gateway::SpoolWrite> write_;
  std::list<Request> requests_;
  std::optional<BrokerInput> input_;
  bool is_frozen_ = false;
  std::vector<std::function<void()>> overdue_;  // What a freeze has put off.
  std::vector<SegmentId> withdrawn_;
  std::optional<Micros> exit_by_;
};

}  // namespace grove::sim
