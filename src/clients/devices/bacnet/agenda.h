#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/units.h"

namespace grove::bacnet {

// The machines' clock and alarms, which their driver moves on.
class Agenda {
 public:
  // Calls back once, from advance(). The agenda outlives it.
  class Alarm {
   public:
    Alarm(Agenda& agenda, std::function<void()> callback) : agenda_(agenda), callback_(std::move(callback)) {}
    Alarm(const Alarm&) = delete;
    Alarm& operator=(const Alarm&) = delete;
    ~Alarm() { set(never); }

    void set(Micros due) {
      if (entry_) agenda_.alarms_.erase(*entry_);
      entry_ = due == never ? std::nullopt : std::optional(agenda_.alarms_.emplace(due, this));
    }
    Micros due() const { return entry_ ? (*entry_)->first : never; }

   private:
    friend class Agenda;

    Agenda& agenda_;
    std::function<void()> callback_;
    std::optional<std::multimap<Micros, Alarm*>::iterator> entry_;
  };

  Micros now() const { return now_; }
  Micros deadline() const { return alarms_.empty() ? never : alarms_.begin()->first; }

  void advance(Micros now) {
    now_ = now;
    while (deadline() <= now) {
      Alarm& alarm = *alarms_.begin()->second;
      alarm.set(never);
      alarm.callback_();
    }
  }

 private:
  Micros now_ = 0;
  std::multimap<Micros, Alarm*> alarms_;
};

}  // namespace grove::bacnet
