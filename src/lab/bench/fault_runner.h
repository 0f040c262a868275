#pragma once

#include <future>
#include <map>

#include "lab/bench/campus_editor.h"
#include "lab/bench/fault_targets.h"
#include "lab/check/figures.h"
#include "lab/load/load.h"
#include "nodes/api/api_client.h"

namespace grove::bench {

// Carries out a schedule against a loaded lab.
class FaultRunner {
 public:
  // Keeps the references. Throws UserError for a fault that this lab cannot have.
  FaultRunner(lab::Lab& lab, load::Load& load, FaultSchedule schedule, std::uint64_t seed,
              bool shows_progress);

  void poll();
  // So that every reading can have its verdict, and every replica be read.
  void undo_all();

  check::Figures figures(const check::History& history) const;

 private:
  struct Strike {
    std::string description;
    Micros at = 0;
    std::uint32_t number = 0;  // In LoadRecord::fault_waits.
    std::uint64_t sensors = 0;
    std::shared_future<Micros> edit;  // If it is one.
  };

  void ask_for_status();
  // Waits for the answer.
  void refresh_view();
  void strike(const ScheduledFault& scheduled);
  std::optional<lab::Fault> undoing(const lab::Fault& fault) const;
  void undo_until(Micros time);

  lab::Lab& lab_;
  load::Load& load_;
  const FaultSchedule schedule_;
  const bool shows_progress_;
  FaultTargets targets_;
  CampusEditor editor_;
  ApiClient client_;
  std::future<nlohmann::json> status_;
  ClusterView view_;
  std::size_t next_ = 0;
  std::multimap<Micros, lab::Fault> undoings_;
  std::vector<Strike> strikes_;
};

}  // namespace grove::bench
