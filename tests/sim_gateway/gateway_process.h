#pragma once

#include <list>

#include "gateway/host/steward.h"
#include "sim_gateway/broker_input.h"
#include "sim_gateway/courier.h"
#include "sim_gateway/scribe_thread.h"

namespace grove::sim {

// One run of `grove gateway`: the real logic, wired as in gateway/process.
class GatewayProcess final : public Process, public std::enable_shared_from_this<GatewayProcess> {
 public:
  enum class Outcome : std::uint8_t { success, refusal, undecided };
  // By sensor and time. It lacks the lines that are bad, or whose sensors the gateway does not know.
  using Reply = std::map<std::pair<std::string_view, Micros>, Outcome>;
  using OnReply = std::function<void(const Reply&, Answer)>;

  // Keeps the reference.
  explicit GatewayProcess(GatewayMachine& machine);

  void start();
  // It does nothing more.
  void hang_up(bool peers_notice);
  void set_frozen(bool is_frozen);
  void follow_cut();
  // As at SIGTERM and SIGUSR1. It exits in its own time.
  void stop();
  void hand_over() { steward_.ask_for_handover(false); }
  // Like an HTTP request. Requires has_room(). There is no reply in place of a 503, and none in this call.
  void post(std::string_view lines, OnReply on_reply);
  // For the story of a stall.
  void log_state();

  gateway::Instant now() override { return machine_.now(); }
  gateway::Host& host() override { return host_; }
  bool has_room(std::optional<std::uint64_t> term) override;
  bool is_frozen() const { return is_frozen_; }
  bool has_served() const { return has_served_; }
  bool is_ordered_away() const { return steward_.order() != gateway::Steward::Order::run; }

 private:
  struct Request {
    std::shared_ptr<const gateway::SensorTable> table;
    gateway::Batch batch;
    OnReply on_reply;
    std::optional<gateway::Errand> errand;
  };

  Answer answer() override { return {host_.membership.record().journal}; }
  std::shared_ptr<const gateway::SensorTable> table() override { return table_; }
  void poll_inputs() override;

  gateway::Surroundings surroundings();
  void later(Micros delay, std::function<void()> action);
  void every(Micros period, void (GatewayProcess::*action)());
  std::shared_ptr<const Campus> cut(const Campus& campus, const Campus* earlier = nullptr) const;
  void look_for_campus();
  void follow_campus();
  void ask_api();
  void show_life() { links_.show_life(); }
  void for_all_links(const std::function<void(HostLinks&)>& visit);
  void review_couriers();
  void review();
  void stop_taking();
  void exit_when_done();
  void exit_once_signed_off(Micros deadline, HistoryId history);
  bool is_finished(Request& request);

  GatewayMachine& machine_;
  Scene& scene_ = machine_.scene;
  Gateway& gateway_ = machine_.gateway;
  const std::vector<std::string> segments_ = gateway_.settings.choice.segments;  // As it was started.
  bool has_ended_ = false;
  bool is_frozen_ = false;
  Micros frozen_at_ = 0;
  bool has_served_ = false;
  std::vector<std::function<void()>> overdue_;  // What a freeze has put off.
  std::shared_ptr<const Campus> directory_;     // As it was last read.
  bool is_campus_requested_ = false;
  HostLinks links_{machine_, host_};
  gateway::Host host_;
  ScribeThread scribe_;
  gateway::Steward steward_;
  std::list<Courier> couriers_;
  HistoryId couriers_history_ = 0;

  std::shared_ptr<const Campus> campus_;  // The table's.
  std::shared_ptr<const gateway::SensorTable> table_;
  std::uint64_t open_term_ = 0;
  std::list<Request> requests_;
  std::optional<BrokerInput> input_;
  std::string described_;
  std::optional<Micros> exit_by_;
  bool is_flushing_ = false;
};

}  // namespace grove::sim
