#include "gateway/payloads/ready_mappings.h"

namespace grove::gateway {
namespace {

// A device's temperature_unit sets only its display, and `voltage` is in V or in mV by the model.
// A name may have slashes. A plain value is a copy of a field of the JSON. Here and below, the wills follow
// topics that have been renamed or put into folders. The usual ones come first, since a wider filter may
// overlap one for readings, and then brings no retained will.
constexpr const char* zigbee2mqtt = R"({
  "topics": "zigbee2mqtt/#",
  "ignore_topics": ["*/bridge/*", "*/availability", "*/set", "*/set/*", "*/get", "*/get/*"],
  "wills": [{"topic": "+/+/availability", "payload": "*offline*", "ends": "+/+"},
            {"topic": "+/+/+/availability", "payload": "*offline*", "ends": "+/+/+"},
            {"topic": "+/+/+/+/availability", "payload": "*offline*", "ends": "+/+/+/+"},
            {"topic": "+/bridge/state", "payload": "*offline*", "ends": "+/#"},
            {"topic": "+/+/bridge/state", "payload": "*offline*", "ends": "+/+/#"},
            {"topic": "+/+/+/bridge/state", "payload": "*offline*", "ends": "+/+/+/#"}],
  "time": "last_seen",
  "unit": [],
  "modes": "*",
  "ignore": ["value", "update*", "device.*", "elapsed", "temperature_unit*", "temperature_display_mode"],
  "fields": {
    "color_temp*": {}, "*temperature": {"unit": "degC"}, "*_setpoint": {"unit": "degC"},
    "temperature_probe": {"unit": "degC"}, "temperature_l*": {"unit": "degC"},
    "pressure": {"unit": "hPa"}, "power": {"unit": "W"}, "co2": {"unit": "ppm"},
    "power_factor*": {}, "power_o*": {}, "power_type": {}, "power_source": {}, "energy_flow*": {},
    "power_apparent*": {"unit": "VA"}, "power_reactive*": {"unit": "var"}, "power_*": {"unit": "W"},
    "energy": {"unit": "kWh"}, "energy_*": {"unit": "kWh"}, "produced_energy*": {"unit": "kWh"},
    "current": {"unit": "A"}, "current_l*": {"unit": "A"}, "current_right": {"unit": "A"},
    "current_phase_*": {"unit": "A"}, "current_a": {"unit": "A"}, "current_b": {"unit": "A"},
    "current_c": {"unit": "A"}
  }
})";

constexpr const char* tasmota = R"({
  "topics": "tele/+/SENSOR",
  "wills": [{"topic": "tele/+/LWT", "payload": "Offline"}, {"topic": "+/tele/LWT", "payload": "Offline"},
            {"topic": "+/+/LWT", "payload": "Offline"}, {"topic": "+/+/+/LWT", "payload": "Offline"},
            {"topic": "+/+/+/+/LWT", "payload": "Offline"}, {"topic": "+/+/+/+/+/LWT", "payload": "Offline"}],
  "unset_clock": "arrival",
  "ignore": ["*.Id", "ENERGY.TotalStartTime"],
  "fields": {
    "ENERGY.Total": {"unit": "kWh"}, "ENERGY.Total.*": {"unit": "kWh"}, "ENERGY.Today*": {"unit": "kWh"},
    "ENERGY.Yesterday*": {"unit": "kWh"}, "ENERGY.Period*": {"unit": "Wh"}, "ENERGY.Power": {"unit": "W"},
    "ENERGY.Power.*": {"unit": "W"}, "ENERGY.Voltage*": {"unit": "V"}, "ENERGY.Current*": {"unit": "A"},
    "ENERGY.TotalTariff*": {"unit": "kWh"}, "ENERGY.ExportTariff*": {"unit": "kWh"},
    "ENERGY.ExportActive*": {"unit": "kWh"}, "ENERGY.ImportActive*": {"unit": "kWh"},
    "ENERGY.ExportReactive*": {"unit": "kvarh"}, "ENERGY.ImportReactive*": {"unit": "kvarh"},
    "ENERGY.TotalReactive*": {"unit": "kvarh"}, "ENERGY.ImportTariff*": {"unit": "kWh"},
    "ENERGY.ActivePower*": {"unit": "W"}, "ENERGY.ApparentPower*": {"unit": "VA"},
    "ENERGY.ReactivePower*": {"unit": "var"}, "ENERGY.Frequency*": {"unit": "Hz"},
    "*.CarbonDioxide": {"unit": "ppm"}, "*.eCO2": {"unit": "ppm"}, "ZbReceived.*.Temperature": {"unit": "degC"},
    "SR04.Distance": {"unit": "cm"}
  }
})";

// The second generation and later, and then the first, whose relays count energy in watt-minutes.
constexpr const char* shelly = R"([{
  "topics": "+/events/rpc",
  "wills": [{"topic": "+/online", "payload": "false"}, {"topic": "shellies/+/online", "payload": "false"},
            {"topic": "+/+/online", "payload": "false"},
            {"topic": "+/+/+/online", "payload": "false"}, {"topic": "+/+/+/+/online", "payload": "false"}],
  "values": "params",
  "time": "params.ts",
  "unset_clock": "arrival",
  "modes": "*",
  "ignore": ["*.id", "*.source", "*.tF", "*.by_minute.*", "*.minute_ts", "params.events.*", "params.sys.*",
             "*.flags.*"],
  "fields": {
    "*.apower": {"unit": "W"}, "*act_power": {"unit": "W"}, "*aenergy.total": {"unit": "Wh"},
    "*aprt_power": {"unit": "VA"}, "*.xvoltage": {},
    "*.total_act*": {"unit": "Wh"}, "*_energy": {"unit": "Wh"}, "*voltage": {"unit": "V"}, "*current": {"unit": "A"}
  }
}, {
  "topics": "shellies/+/info",
  "time": "unixtime",
  "unset_clock": "arrival",
  "modes": "*",
  "ignore": ["time", "*.tF", "wifi_sta.*", "cloud.*", "mqtt.*", "update.*", "*.counters.*", "*.timestamp",
             "ext_sensors.*"],
  "fields": {
    "temperature": {"unit": "degC"}, "*meters.*.power": {"unit": "W"}, "emeters.*.total*": {"unit": "Wh"},
    "total_power": {"unit": "W"}, "emeters.*.reactive": {"unit": "var"},
    "meters.*.total": {"unit": "J", "scale": 60}, "*voltage": {"unit": "V"}, "*.current": {"unit": "A"}
  }
}])";

constexpr const char* the_things_network = R"({
  "topics": "v3/+/devices/+/up",
  "device": "{end_device_ids.device_id}",
  "values": "uplink_message.decoded_payload",
  "time": "received_at",
  "modes": "*"
})";

// Its MQTT event stream, and then its InfluxDB integration. Attributes are whatever an integration likes, so
// only the state's own unit counts.
constexpr const char* home_assistant = R"([{
  "topics": "homeassistant/events",
  "wills": {"topic": "homeassistant/status", "payload": "offline"},
  "device": "{event_data.entity_id}",
  "values": "event_data.new_state.state",
  "time": ["event_data.new_state.last_reported", "event_data.new_state.last_updated"],
  "unit": "event_data.new_state.attributes.unit_of_measurement",
  "ignore": "event_data.old_state.*",
  "modes": "*"
}, {
  "measurements": "*",
  "device": "{domain}.{entity_id}",
  "values": "value",
  "ignore": "type_str",
  "time": "last_seen_str",
  "unit": ["unit_of_measurement_str", "unit_of_measurement"],
  "modes": "*"
}])";

}  // namespace

const std::map<std::string, std::string>& ready_mappings() {
  static const std::map<std::string, std::string> all = {{"home-assistant", home_assistant},
                                                         {"shelly", shelly},
                                                         {"tasmota", tasmota},
                                                         {"ttn", the_things_network},
                                                         {"zigbee2mqtt", zigbee2mqtt}};
  return all;
}

}  // namespace grove::gateway
