// Whose hold a bad status ends, if the message has no value of that sensor.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "gateway/mqtt/mqtt_message.h"

namespace grove::gateway {
namespace {

// The device d has two held sensors, with these fields. Returns those whose holds the payload ends.
std::string ended_after(std::string_view values, std::string_view payload, const std::string& first = "in",
                        const std::string& other = "out", const std::string& mapping = "{}",
                        const std::string& device = "d") {
  Campus campus = parse_campus(two_floors);
  campus.sensors[0].name = device + "." + first;
  campus.sensors[1].name = device + "." + other;
  campus.sensors[2].name = device + ".plain";
  campus.sensors[0].hold = campus.sensors[1].hold = 60 * second;
  Mappings mappings;
  mappings.add(mapping);
  const SensorTable table(campus, std::vector<SensorId>{0, 1, 2}, {}, mappings);
  Batch batch(table, second);
  if (!values.empty()) parse_payload("site/d", device, values, batch);
  parse_payload("site/d", device, payload, batch);
  std::map<Slot, std::string> places;
  for (const Batch::Offer& offer : batch.offers) {
    if (const ValuePlace* const place = batch.place_of(offer)) places[offer.sensor] = place->text;
  }
  std::string ended;
  for (const Batch::HoldEnd& end : batch.hold_ends) {
    if (end.reach.covers(places[end.sensor]))
      ended += (ended.empty() ? "" : " ") + table.sensors()[end.sensor].name.substr(device.size() + 1);
  }
  return ended;
}

template <class... Settings>
std::string ended_by(std::string_view payload, const Settings&... settings) {
  return ended_after("", payload, settings...);
}

TEST(AbsentValues, AnotherPointsStatusEndsNoHold) {
  for (const char* const payload :
       {R"([{"name": "spare", "value": 0, "quality": "bad"}])",
        R"([{"name": "spare", "value": 0, "status": "fault"}])", R"([{"name": "spare", "quality": "bad"}])",
        R"({"spare": 0, "Quality": "bad"})", R"({"metrics": [{"name": "spare", "quality": "bad"}]})",
        R"({"spare": {"value": 0, "quality": "bad"}})", R"({"plain": {"status": "fault"}})",
        R"([{"name": "plain", "status": "fault"}])", R"({"in": 2, "out": 2, "pumpe": "Störung"})"})
    EXPECT_EQ(ended_by(payload), "") << payload;
  EXPECT_EQ(ended_by(R"({"params": {"bthome": {"errors": ["bluetooth_disabled"]}}})", "switch:0.apower",
                     "switch:1.apower", R"({"values": "params"})"),
            "");
}

TEST(AbsentValues, APointsOwnStatusEndsOnlyItsHold) {
  for (const char* const payload :
       {R"({"in": {"quality": "bad"}})", R"([{"name": "in", "status": "fault"}])",
        R"({"metrics": [{"name": "in", "quality": "bad"}]})",
        R"([{"name": "in", "slot": 4, "quality": "bad"}])",
        R"({"metrics": [{"name": "in", "quality": "bad"}, {"name": "out", "value": 2, "quality": "good"}]})"})
    EXPECT_EQ(ended_by(payload), "in") << payload;
  EXPECT_EQ(ended_by(R"({"a": {"status": "fault"}, "b": {"t": 2, "status": "ok"}})", "a.t", "b.t"), "a.t");
  EXPECT_EQ(ended_by(R"({"a.t_quality": "bad"})", "a.t", "b.t"), "a.t");
  EXPECT_EQ(ended_by(R"({"p": [{"t": 2, "status": "ok"}, {"status": "fault"}]})", "p.0.t", "p.1.t"), "p.1.t");
  EXPECT_EQ(ended_by(R"({"ZbInfo": {"b": {"Reachable": false}}})", "ZbReceived.a.t", "ZbReceived.b.t"),
            "ZbReceived.b.t");
  EXPECT_EQ(
      ended_by(R"({"up": {"rh": 40, "supply_status": "fault"}})", "supply", "out", R"({"values": "up"})"),
      "supply");
  EXPECT_EQ(ended_by(R"({"a": {"status": "fault"}})", "in", "out",
                     R"({"fields": {"a.t": {"as": "in"}, "b.t": {"as": "out"}}})"),
            "in");
}

TEST(AbsentValues, AStatusThatMayBeTheDevicesEndsAllHolds) {
  for (const char* const payload :
       {R"({"uptime": 5, "status": "fault"})", R"({"battery": 80, "rssi": -60, "quality": "bad"})",
        R"({"meta": {"quality": "bad"}})", R"({"validation": {"status": "bad"}})",
        R"([{"id": "a1", "status": "fault"}])", R"([{"name": "d", "quality": "bad"}])",
        R"({"seq": 5, "uptime": 7, "id": 3, "quality": "bad"})",
        R"({"device_id": 4711, "battery_level": 90, "quality": "bad"})"})
    EXPECT_EQ(ended_by(payload), "in out") << payload;
}

TEST(AbsentValues, AQualityBesideAnotherPointsStateEndsNoHold) {
  for (const char* const payload :
       {R"({"fan_on": true, "quality": "bad"})", R"({"door": "open", "quality": "bad"})",
        R"({"spare": null, "quality": "bad"})"})
    EXPECT_EQ(ended_by(payload), "") << payload;
  for (const char* const payload :
       {R"({"note": "see the log", "quality": "bad"})", R"({"retained": false, "quality": "bad"})"})
    EXPECT_EQ(ended_by(payload), "in out") << payload;
}

TEST(AbsentValues, AnElementsNameIsWhatItWasBesideTheValue) {
  const std::string named = R"([{"name": "in", "value": 1}, {"name": "out", "value": 2}])";
  const std::string labelled = R"([{"name": "Room 1", "in": 1, "out": 2}])";
  for (const char* const status : {R"("status": "fault")", R"("quality": "bad")"}) {
    for (const char* const name : {"spare", "Room 1", "ou"}) {
      const std::string payload = fmt::format(R"([{{"name": "{}", {}}}])", name, status);
      EXPECT_EQ(ended_after(named, payload), "") << payload;
      EXPECT_EQ(ended_after(labelled, payload), "in out") << payload;
    }
    EXPECT_EQ(ended_after(named, fmt::format("{{{}}}", status)), "in out");
    EXPECT_EQ(ended_after(named, fmt::format(R"([{{"name": "in", {}}}])", status)), "in");
  }
}

TEST(AbsentValues, LabelsInOneListTellItsElementsApart) {
  const std::string both = R"([{"name": "Probe A", "in": 1}, {"name": "Probe B", "out": 2}])";
  for (const char* const status : {R"("status": "fault")", R"("quality": "bad")"}) {
    const std::string bad = fmt::format(R"({{"name": "Probe B", {}}})", status);
    EXPECT_EQ(ended_after(both, fmt::format("[{}]", bad)), "out") << status;
    EXPECT_EQ(ended_after(both, fmt::format(R"([{{"name": "Probe A", "in": 1}}, {}])", bad)), "out")
        << status;
    EXPECT_EQ(ended_after(R"([{"id": "m1", "in": 1, "out": 2}, {"id": "m2", "in": 1, "out": 2}])",
                          fmt::format(R"([{{"id": "m3", {}}}])", status)),
              "in out")
        << status;
  }
}

TEST(AbsentValues, AnElementsStatusEndsTheValuesThatItBrought) {
  for (const char* const status : {R"("status": "fault")", R"("quality": "bad")"}) {
    EXPECT_EQ(ended_after(R"([{"name": "AI1", "value": 1}, {"name": "out", "value": 2}])",
                          fmt::format(R"([{{"name": "AI1", {}}}])", status), "in", "out",
                          R"({"fields": {"AI1": {"as": "in"}}})"),
              "in")
        << status;
    EXPECT_EQ(ended_after(R"([{"name": "boiler", "boiler_in": 1}, {"name": "out", "value": 2}])",
                          fmt::format(R"([{{"name": "boiler", {}}}])", status), "boiler_in"),
              "boiler_in")
        << status;
  }
}

TEST(AbsentValues, AQualityBesideNoOtherPointEndsAllHolds) {
  for (const char* const field : {R"("remark": "")", R"("value": null)", R"("simulated": false)"})
    EXPECT_EQ(ended_by(fmt::format(R"({{"quality": "bad", {}}})", field)), "in out") << field;
  EXPECT_EQ(ended_by(R"({"air": null, "quality": "bad"})", "air.rh", "air.t"), "air.rh air.t");
}

TEST(AbsentValues, ANamedElementsStatusEndsTheValueOfItsIndex) {
  const std::string both = R"({"p": [{"name": "boiler", "t": 1}, {"name": "chiller", "t": 2}]})";
  for (const char* const status : {R"("status": "fault")", R"("quality": "bad")", R"("error": "timeout")"}) {
    const std::string payload =
        fmt::format(R"({{"p": [{{"name": "boiler", "t": 1}}, {{"name": "chiller", {}}}]}})", status);
    EXPECT_EQ(ended_after(both, payload, "p.0.t", "p.1.t"), "p.1.t") << status;
    EXPECT_EQ(
        ended_after(both, fmt::format(R"({{"p": [{{"name": "boiler", {}}}]}})", status), "p.0.t", "p.1.t"),
        "p.0.t")
        << status;
  }
}

TEST(AbsentValues, AnElementThatIsOfflineSpeaksForItself) {
  const std::string named = R"([{"name": "in", "value": 1}, {"name": "out", "value": 2}])";
  EXPECT_EQ(ended_after(named, R"([{"name": "spare", "online": false}])"), "");
  EXPECT_EQ(ended_after(named, R"([{"name": "out", "status": "offline"}])"), "out");
  for (const char* const payload : {R"([{"online": false}])", R"([{"name": "d", "online": false}])",
                                    R"([{"name": "online", "value": false}])"})
    EXPECT_EQ(ended_after(named, payload), "in out") << payload;
  EXPECT_EQ(ended_after(R"([{"id": "m1", "in": 1, "out": 2}])", R"([{"id": "m2", "online": false}])"),
            "in out");
}

TEST(AbsentValues, AnElementIsNotItsDeviceForBeingInItsName) {
  const std::string values = R"([{"name": "1", "value": 1}, {"name": "2", "value": 2}])";
  for (const char* const device : {"floor1", "site.1", "1st"}) {
    for (const char* const status : {R"("online": false)", R"("status": "fault")"})
      EXPECT_EQ(ended_after(values, fmt::format(R"([{{"name": "1", {}}}])", status), "1", "2", "{}", device),
                "1")
          << device;
  }
  EXPECT_EQ(ended_after(values, R"([{"name": "oil", "status": "fault"}])", "1", "2", "{}", "boiler"), "");
  EXPECT_EQ(ended_after(values, R"([{"name": "boiler", "status": "fault"}])", "1", "2", "{}", "site.boiler"),
            "1 2");
}

TEST(AbsentValues, ANumberThatNamesAnElementIsNoValue) {
  EXPECT_EQ(ended_after(R"([{"name": "7", "in": 1}])", R"([{"name": "8", "quality": "bad"}])"), "in");
}

TEST(AbsentValues, AnElementsStatusSparesWhatItsListHasFromAnotherAddress) {
  EXPECT_EQ(ended_by(R"([{"address": 1, "in": 1}, {"address": 2, "status": "fault"}])"), "out");
  EXPECT_EQ(ended_by(R"([{"tagName": "b", "status": "fault"}, {"tagName": "a", "in": 1}])"), "out");
  for (const char* const payload : {R"([{"address": 1, "in": 1}, {"address": 1, "status": "fault"}])",
                                    R"([{"in": 1}, {"address": 2, "status": "fault"}])",
                                    R"([{"seq": 1, "in": 1}, {"seq": 2, "status": "fault"}])"})
    EXPECT_EQ(ended_by(payload), "in out") << payload;
}

TEST(AbsentValues, AQualityBesideAnotherPointsMissingNumberEndsNoHold) {
  EXPECT_EQ(ended_by(R"({"spare": "NaN", "quality": "bad"})"), "");
  EXPECT_EQ(ended_by(R"({"humidity": "", "quality": "bad"})"), "");
  EXPECT_EQ(ended_by(R"({"metrics": null, "quality": "bad"})"), "in out");
}

}  // namespace
}  // namespace grove::gateway
