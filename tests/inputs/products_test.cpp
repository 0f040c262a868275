// Made-up inputs in the shapes that real products give theirs.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "inputs/doors.h"
#include "support/temporary_folder.h"

namespace grove::doors {
namespace {

using testing::HasSubstr;

struct Case {
  const char* sensors;
  const char* text;
  const char* result;
  const char* says = "";
  const char* unit = "degC";
};

void expect(const std::function<Outcome(const Case&)>& read, std::initializer_list<Case> cases) {
  for (const Case& one : cases) {
    const Outcome outcome = read(one);
    EXPECT_EQ(outcome.result, one.result) << one.text << '\n' << outcome.said;
    EXPECT_THAT(outcome.said, HasSubstr(one.says)) << one.text;
  }
}

void expect_payloads(std::initializer_list<Case> cases, const char* mapping = "",
                     const char* topic = "grove/s/d") {
  expect([&](const Case& one) { return payload(one.sensors, one.unit, one.text, mapping, topic); }, cases);
}

void expect_lines(std::initializer_list<Case> cases, const char* mapping = "") {
  expect([&](const Case& one) { return line(one.sensors, one.unit, one.text, mapping); }, cases);
}

void expect_files(std::initializer_list<Case> cases, const send::Dialect& dialect = {}) {
  expect([&](const Case& one) { return file(one.sensors, one.unit, one.text, dialect); }, cases);
}

// clang-format off
TEST(Products, BuildingSystems) {
  expect_payloads({
    // Niagara
    {"d", R"({"value":68,"status":"{ok}","facets":{"units":"°F","precision":1,"min":0}})", "20"},
    {"d.out", R"({"out":{"value":68,"status":"{ok}"},"facets":{"units":"fahrenheit"}})", "20"},
    {"d", R"({"value":68,"facets":"units=u:fahrenheit;°F;(K);|precision=i:1"})", "wrong_unit", "facets"},
    // VOLTTRON
    {"d.Zone,d.Zones", R"([{"Zone":68,"Zones":21},{"Zone":{"units":"degreesFahrenheit","tz":"UTC","type":"float"},
                           "Zones":{"units":"degreesCelsius","tz":"UTC","type":"float"}}])", "20 21"},
    {"d.0", R"([68,{"units":"F","tz":"UTC","type":"float"}])", "20"},
    {"d.Flow", R"([{"Flow":10,"Fan":1},{"Flow":{"units":"GPM"},"Fan":{"units":"On/Off"}}])", "wrong_unit", "Flow.units", "L/h"},
    // Haystack
    {"d.curVal", R"({"curVal":"n:68 °F","curStatus":"s:ok"})", "20"},
    {"d.curVal", R"({"curVal":68,"unit":"°F","curStatus":"remoteDown"})", "bad_quality", "curStatus"},
    {"d.curVal.val", R"({"curVal":{"_kind":"number","val":68,"unit":"°F"},"curStatus":"ok"})", "20"},
    {"d.curVal.val", R"({"curVal":{"_kind":"number","val":68,"unit":"°F"},"curStatus":"stale"})", "stale"},
    // Metasys
    {"d.presentValue", R"({"presentValue":68,"units":"unitEnumSet.degF"})", "20"},
    // BACnet
    {"d.presentValue", R"({"presentValue":68,"properties":{"units":64}})", "wrong_unit", "properties.units"},
    {"d.presentValue", R"({"presentValue":0,"properties":{"statusFlags":[0,1,0,0]}})", "bad_quality"},
    {"d.presentValue", R"({"presentValue":0,"properties":{"reliability":"no-sensor"}})", "bad_quality"},
    {"d.presentValue", R"({"presentValue":20,"properties":{"statusFlags":[1,0,0,0],"reliability":"no-fault-detected"}})", "20"},
  });
}

TEST(Products, IndustrialGateways) {
  expect_payloads({
    // OPC UA
    {"d.Value.Body", R"({"Value":{"Type":11,"Body":20},"StatusCode":{"Code":0,"Symbol":"Good"}})", "20"},
    {"d.Value.Body", R"({"Value":{"Type":11,"Body":0},"StatusCode":{"Code":2156658688}})", "bad_quality"},
    {"d.Value", R"({"Value":68,"EngineeringUnits":{"UnitId":4604232,"DisplayName":{"Text":"°F"}}})", "20"},
    // Kepware
    {"d.a,d.b", R"({"values":[{"id":"a","v":20,"q":192},{"id":"b","v":0,"q":0}]})", "20 bad_quality", "b.q"},
    // Ignition
    {"d", R"({"value":20,"quality":{"code":192,"level":"Good"}})", "20"},
    {"d", R"({"value":0,"quality":{"level":"Bad"}})", "bad_quality", "quality.level"},
    {"d.a", R"({"metrics":[{"name":"a","value":68,"properties":{"engUnit":{"type":"String","value":"F"}}}]})", "20"},
    {"d.a,d.b", R"({"metrics":[{"name":"a","value":0,"properties":{"Quality":{"type":"Int32","value":0}}},
                               {"name":"b","value":20}]})", "20 bad_quality"},
    // A meter's p and q
    {"d.v", R"({"v":230,"p":1200,"q":300})", "230", "", "V"},
    // Telegraf's JSON
    {"d.fields.a", R"x({"fields":{"Quality":"The operation succeeded. StatusGood (0x0)","a":68},"tags":{"unit":"F"}})x", "20"},
  });
}

TEST(Products, HomeAutomation) {
  expect_payloads({
    // ioBroker
    {"d.val", R"({"val":20,"ack":true,"q":0,"from":"system.adapter.hm-rpc.0"})", "20"},
    {"d.val", R"({"val":0,"ack":true,"q":66})", "bad_quality", "\"q\""},
    {"d.val", R"({"val":68,"common":{"unit":"°F","role":"value.temperature"}})", "wrong_unit", "common.unit"},
    // Hue
    {"d.state.temperature", R"({"state":{"temperature":20},"config":{"battery":90,"reachable":false}})", "bad_quality", "reachable"},
    // openHAB
    {"d.state", R"({"state":"68 °F","type":"Number:Temperature","stateDescription":{"pattern":"%.1f K"}})", "20"},
    {"d.state", R"({"state":"20 °C","stateDescription":{"pattern":"%.1f °F"}})", "20"},
    {"d.state", R"({"state":"68","stateDescription":{"pattern":"%.1f °F"}})", "wrong_unit", "pattern"},
  });
}

TEST(Products, SenML) {
  expect_payloads({
    {"d.v", R"([{"bn":"m","bt":1699999990,"bu":"kW","v":1},{"t":5,"v":2},{"t":6,"u":"W","v":3}])", "1000@-10 2000@-5 3@-4", "", "W"},
    {"d.v", R"([{"n":"temp","u":"[degF]","v":68}])", "wrong_unit", "\"u\""},
    {"d.v", R"([{"n":"temp","v":20},{"n":"humidity","v":40}])", "20 unknown_sensor"},
  });
}

TEST(Products, WhatLiesBesideAValueDescribesIt) {
  expect_payloads({
    {"d.data.temp", R"({"data":{"temp":68},"info":{"sensor":{"unit":"F"}}})", "20"},
    {"d.a,d.b", R"({"a":68,"b":21,"meta":{"a":{"unit":"F"},"b":{"quality":"bad"}}})", "20 bad_quality", "meta.b.quality"},
    {"d.a,d.b", R"({"a":68,"b":21,"meta":[{"name":"a","unit":"F"},{"name":"b","unit":"C"}]})", "20 21"},
    {"d.temp", R"({"temp":68,"rssi":-70,"temp_info":{"unit":"F"}})", "20"},
    {"d", R"({"value":68,"tags":[{"key":"unit","value":"F"},{"key":"floor","value":"3"}]})", "20"},
    {"d", R"({"value":68,"props":[{"key":"unit","value":"F"},{"key":"floor","value":"3"}]})", "20"},
    {"d.a", R"({"items":[{"name":"a","value":68},{"name":"a_unit","value":"F"}]})", "20"},
    {"d.a", R"([{"name":"a","value":68},{"name":"unit","value":"F"}])", "20"},
    {"d", R"([{"unit":"F"},{"value":68},{"value":50,"ts":1700000001}])", "20 10@1"},
    {"d", R"([{"value":0},{"quality":"bad"}])", "bad_quality"},
    {"d.t.0,d.t.1", R"({"t":[68,21],"units":["F","C"]})", "20 21"},
    {"d.t.0,d.t.1", R"({"t":[0,21],"quality":["bad","good"]})", "21 bad_quality"},
    {"d.t.0,d.t.1", R"({"t":[68,21],"channels":[{"unit":"F"},{"unit":"C"}]})", "20 21"},
    {"d.a.0,d.b.0", R"({"a":[68,"F"],"b":[0,"C","bad"]})", "20 bad_quality", "b.2"},
    {"d.0", R"([68,"F"])", "20"},
    {"d.t", R"({"t":{"unitCode":"wmoUnit:degC","value":20}})", "20"},
    {"d", R"({"value":68,"tags":["floor:2","unit:F"]})", "wrong_unit", "tags.1"},
    {"d", R"({"value":0,"tags":["valid=false"]})", "bad_quality", "tags.0"},
    {"d", R"({"value":68,"labels":"floor=12,unit=F"})", "wrong_unit", "labels"},
    {"d", R"({"value":0,"tags":["unavailable"]})", "bad_quality", "tags.0"},
    {"d", R"({"value":0,"alarms":["sensor_fault"]})", "bad_quality", "alarms.0"},
    {"d.a", R"([{"a":5},{"quality":"bad","reason":null}])", "bad_quality", "quality"},
    {"d.a,d.b", R"([{"a":68,"b":21},{"a":"°F","b":"C"}])", "20 21"},
    {"d.a,d.b", R"([{"a":68,"b":21},{"a":"F","b":""}])", "20 21"},
    {"d.a,d.b", R"({"a":68,"b":21,"info":{"a":"°F"}})", "20 21"},
    {"d.rows.0.a", R"({"rows":[{"a":68},{"a":"°F"}]})", "wrong_unit", "rows.1.a"},
    {"d.temp", R"({"temp":68,"meta":{"temp":{"value":68.0,"unit":"F"}}})", "20"},
    {"d.a,d.b", R"({"a":68,"b":50,"details":{"value":68,"unit":"F"}})", "20 10"},
    {"d.temp", R"({"temp":68,"info":{"temp":68,"temp_unit":"F"}})", "20"},
    {"d", R"({"value":5,"properties":{"value":5,"quality":"bad"}})", "bad_quality", "properties.quality"},
    {"d.temp", R"({"temp":0,"temp_sensor":"fault"})", "bad_quality", "temp_sensor"},
    {"d.a", R"([{"a":68,"ts":1700000000},{"a":{"units":"F"},"ts":1700000000}])", "20"},
    {"d.message.0.a", R"({"message":[{"a":68},{"a":{"units":"F"}}]})", "20"},
    {"d.t.0", R"({"t":[68,1],"names":["temp_degF","fan"]})", "wrong_unit", "names.0"},
    {"d", R"({"value":68,"tags":["zone","°F"]})", "wrong_unit", "tags.1"},
    {"d", R"({"value":0,"tags":["zone","bad"]})", "bad_quality", "tags.1"},
    {"d", R"({"value":0,"validation":{"status":"invalid"}})", "bad_quality", "validation.status"},
    {"d", R"({"value":0,"object":{"outOfService":true}})", "bad_quality"},
    {"d", R"({"value":68,"object":{"units":64}})", "wrong_unit", "object.units"},
    {"d", R"({"value":2,"point":"AHU01_kW"})", "wrong_unit", "point", "W"},
    {"d.main.temp", R"({"main":{"temp":68},"request":{"unit":"F"}})", "wrong_unit", "request.unit"},
    {"d.imperial.temp", R"({"imperial":{"temp":68}})", "wrong_unit", "imperial.temp"},
    {"d.result", R"({"result":68,"unitOfMeasurement":{"name":"Air","symbol":"°F","definition":"urn:x"}})", "20"},
    {"d", R"({"value":68,"config":{"interval":60,"unit":"F"}})", "wrong_unit", "config.unit"},
    {"d", R"({"value":0,"plc":{"io":{"quality":"bad"}}})", "bad_quality", "plc.io.quality"},
    {"d", R"({"value":0,"diagnostics":{"sensor":{"fault":true}}})", "bad_quality"},
    {"d", R"({"value":0,"diagnostics":{"rssi":-70,"status":"fault"}})", "bad_quality"},
    {"d", R"({"value":20,"status":{"code":0,"text":"OK"}})", "20"},
  });
}

TEST(Products, WhatIsAboutSomethingElseRefusesNothing) {
  expect_payloads({
    {"d", R"({"value":20,"wifi":{"status":"disconnected","quality":"bad"},"cloud":{"connected":false}})", "20", "wifi.status"},
    {"d", R"({"value":20,"setpoint":{"value":68,"unit":"F"},"cpu":{"temp":120,"unit":"F"}})", "20"},
    {"d", R"({"value":20,"device":{"status":"running","temp":120,"temp_unit":"F"}})", "20"},
    {"d", R"({"value":20,"unit":"C","display":{"unit":"F"}})", "20"},
    {"d", R"({"value":230,"battery":{"level":3000,"unit":"mV"}})", "230", "", "V"},
    {"d", R"({"value":20,"crc_errors":3,"pump_fault":true,"address":{"state":"Texas"}})", "20", "pump_fault"},
    {"d.a", R"({"a":{"value":20},"b":{"quality":"bad","unit":"F"}})", "20"},
    {"d.a", R"({"values":[{"id":"a","value":20},{"id":"b","quality":"bad"}]})", "20"},
    {"d.a", R"([{"id":"a","value":20},{"id":"b","quality":"bad"}])", "20"},
    {"d.readings.0", R"({"readings":[{"value":20,"quality":"good"},{"quality":"bad"}]})", "20"},
    {"d", R"([{"ts":1700000000,"value":20},{"ts":1700000001,"quality":"bad"}])", "20 malformed"},
    {"d", R"({"value":2,"site":"WH","name":"Battery 5kWh","phases":["A","B"]})", "2", "", "kWh"},
    {"d.temp", R"({"temp":20,"meta":{"temp":{"value":68,"unit":"F"}}})", "20"},
    {"d", R"({"value":5,"limit":{"value":5,"unit":"kW"}})", "5", "", "W"},
    {"d.a", R"([{"a":20},{"b":null,"status":"fault"}])", "20"},
    {"d.a,d.b", R"({"a":20,"b":"error","t2":"error","humidity":"error"})", "20 not_a_number"},
    {"d.a", R"({"values":[{"id":"a","v":20},{"id":"b","v":"error"}]})", "20"},
    {"d", R"({"value":20,"ota":{"result":"failed"},"log_level":"error","Raum":"Bad","device":"Bad"})", "20"},
    {"d", R"({"value":20,"tags":["error:none","old building","room:bad"]})", "20"},
    {"d.x.t", R"({"x":{"t":20},"y":{"t":0,"t_status":"fault"}})", "20"},
  });
}

TEST(Products, AMappingsScaleSettlesAFactorInAName) {
  const TemporaryFolder folder;
  const std::string mapping = folder.path() / "mapping.json";
  std::ofstream(mapping) << R"({"fields": {"*_x10": {"scale": 0.1}}})";
  expect_payloads({{"d.temp_x10,d.temp_degF_x10", R"({"temp_x10":215,"temp_degF_x10":680})", "21.5 20"}}, mapping.c_str());
}

TEST(Products, AValueCountsWhileItsFactorAgreesWithTheDeclaredScale) {
  const TemporaryFolder folder;
  const std::string mapping = folder.path() / "mapping.json";
  std::ofstream(mapping) << R"({"fields": {"W": {"scale": 0.1}}, "ignore": "P_SF", "time": "at"})";
  expect_payloads({
    {"d.W,d.DCW", R"({"W":215,"W_SF":-1,"DCW":22,"DCW_SF":0})", "21.5 22", "", "W"},
    {"d.P", R"({"P":21.5,"P_SF":-1})", "21.5", "", "W"},
    {"d.W", R"({"W":215,"divisor":10})", "21.5", "", "W"},
    {"d.W", R"({"W":215,"W_SF":0})", "wrong_unit", R"("scale": 1 )", "W"},
    {"d.W", R"({"W":215,"W_SF":1})", "wrong_unit", R"("scale": 10 )", "W"},
  }, mapping.c_str());
  expect_payloads({
    {"d", R"({"value":215,"meta":{"scale":0.1}})", "wrong_unit", "meta.scale"},
    {"d.a,d.b", R"({"a":215,"b":20,"scale":{"a":0.1}})", "20 wrong_unit", "scale.a"},
    {"d.t.0,d.t.1", R"({"t":[215,20],"scale":[0.1,1]})", "20 wrong_unit", "scale.0"},
    {"d.a,d.b", R"({"a":{"value":215,"scaler":-1},"b":{"value":20,"scaler":0}})", "20 wrong_unit", "a.scaler"},
    {"d.a,d.b", R"({"values":[{"id":"a","value":215,"scaler":-1},{"id":"b","value":20}]})", "20 wrong_unit", "scaler"},
    {"d.t,d.scale", R"({"t":20,"scale":70})", "20 70"},
    {"d", R"({"value":20,"scale":{"min":0,"max":100},"display":{"scale":2}})", "20"},
  });
}

TEST(Products, AnUnknownStateRefusesUnlessItIsDeclaredAMode) {
  const TemporaryFolder folder;
  const std::string mapping = folder.path() / "mapping.json";
  std::ofstream(mapping) << R"({"modes": "state"})";
  expect_payloads({{"d", R"({"value":20,"state":"rinsing"})", "20"}}, mapping.c_str());
  expect_payloads({
    {"d", R"({"value":20,"state":"rinsing"})", "bad_quality", R"("modes": "state")"},
    // Redfish
    {"d.ReadingCelsius", R"({"ReadingCelsius":0,"UpperThresholdCritical":90,"Status":{"State":"Absent"}})", "bad_quality", "Status.State"},
    {"d.ReadingCelsius", R"({"ReadingCelsius":20,"Status":{"State":"Enabled","Health":"OK"}})", "20"},
    // ESPHome
    {"d", R"({"value":20,"state":"20.0 °C"})", "20"},
  });
  expect_lines({{"d.reading_celsius", "d,state=Absent reading_celsius=0,upper_threshold_critical=90", "bad_quality"}});
}

TEST(ReadyMappings, HomeAssistant) {
  expect_lines({
    {"sensor.a", R"(°F,domain=sensor,entity_id=a value=68,temperature=20,temperature_unit_str="celsius")", "20"},
    {"sensor.a", R"(°C,domain=sensor,entity_id=a value=20,unit_str="F",friendly_name_str="Hall °F")", "20"},
    {"sensor.a", R"(state,domain=sensor,entity_id=a value=68,unit_of_measurement_str="°F")", "20"},
    {"sensor.a", R"(kWh,domain=sensor,entity_id=a value=2,status_str="collecting",last_period=10)", "2", "", "kWh"},
    {"sensor.a", R"(kWh,domain=sensor,entity_id=a value=2,status_str="paused",date_str="2020-01-01",age=40000000)", "2", "", "kWh"},
    {"sensor.a", R"(°C,domain=sensor,entity_id=a value=0,status_str="fault")", "bad_quality"},
    {"sensor.a", R"(gal/min,domain=sensor,entity_id=a value=2)", "wrong_unit", "gal/min", "L/min"},
    {"sensor.a", R"(st,domain=sensor,entity_id=a value=10)", "wrong_unit", "measurement", "kg"},
    {"sensor.a", R"(fl.\ oz.,domain=sensor,entity_id=a value=10)", "wrong_unit", "fl. oz.", "L"},
    {"sensor.a", R"(mS/cm,domain=sensor,entity_id=a value=10)", "wrong_unit", "mS/cm", "uS/cm"},
    {"sensor.a", R"(µS/cm,domain=sensor,entity_id=a value=10)", "10", "", "uS/cm"},
    {"sensor.a", R"(state,domain=sensor,entity_id=a value=20)", "20"},
    {"sensor.a", R"(sensor.a,domain=sensor,entity_id=a value=20,last_run_str="failed")", "20"},
    {"sensor.a", R"(ha,domain=sensor,entity_id=a value=68,unit_of_measurement_str="°F")", "20"},
    {"sensor.a", R"(CCF,domain=sensor,entity_id=a value=1)", "2.83", "", "m3"},
  }, "home-assistant");
  expect_payloads({
    {"sensor.a", R"({"event_data":{"entity_id":"sensor.a","old_state":{"state":"unavailable","attributes":{"quality":"bad"}},
       "new_state":{"state":"68","attributes":{"unit_of_measurement":"°F","status":"collecting"}}}})", "20"},
    {"sensor.a", R"({"event_data":{"entity_id":"sensor.a","new_state":{"state":"0","attributes":{"status":"fault"}}}})", "bad_quality"},
  }, "home-assistant", "homeassistant/events");
  expect_lines({
    {"d", R"(°F,sensor=d value=68,temperature=20,temperature_unit_str="celsius")", "20"},
    {"d", R"(°F,sensor=d,unit=C value=68)", "wrong_unit", "measurement"},
  });
}

TEST(ReadyMappings, Shelly) {
  expect_payloads({
    {"d.temperature:0.tC", R"({"params":{"ts":1.42,"temperature:0":{"id":0,"tC":20,"tF":68},"sys":{"unixtime":null},
       "cloud":{"connected":false},"wifi":{"status":"got ip"},"ws":{"connected":false}}})", "20"},
    {"d.temperature:100.tC", R"({"params":{"ts":1700000001,"temperature:100":{"tC":20},
       "temperature:101":{"tC":null,"errors":["read"]}}})", "20@1"},
    {"d.em1:0.act_power", R"({"params":{"em1:0":{"act_power":2000,"flags":["count_disabled"]}}})", "2", "", "kW"},
  }, "shelly", "d/events/rpc");
  expect_payloads({
    {"d.temperature,d.ext_temperature.0.tC", R"({"temperature":60,"temperature_status":"High","update":{"status":"unknown"},
       "ext_sensors":{"temperature_unit":"F"},"ext_temperature":{"0":{"tC":20,"tF":68}}})", "60 20"},
    {"d.tmp,d.hum", R"({"unixtime":3,"tmp":{"value":68,"units":"F","is_valid":true},"hum":{"value":0,"is_valid":false}})", "20 bad_quality"},
  }, "shelly", "shellies/d/info");
}

TEST(ReadyMappings, TasmotaAndZigbee2Mqtt) {
  expect_payloads({
    {"d.AM2301.Temperature", R"({"Time":"1970-01-01T00:00:12","AM2301":{"Temperature":68},"TempUnit":"F"})", "20"},
    {"d.TX23.Speed.Act", R"({"TX23":{"Speed":{"Act":36},"Dir":{"Card":"W"}},"SpeedUnit":"km/h"})", "10", "", "m/s"},
    {"d.BME280.SeaPressure", R"({"BME280":{"Pressure":750,"SeaPressure":760},"PressureUnit":"mmHg","TempUnit":"C"})", "1013.25", "", "hPa"},
  }, "tasmota", "tele/d/SENSOR");
  expect_payloads({
    {"d.temperature", R"({"temperature":20,"status":"idle","air_quality":"unknown","update":{"state":"idle"}})", "20"},
    {"d.voltage", R"({"battery":100,"voltage":3050})", "3.05", "", "V"},
    {"d.voltage", R"({"battery":100,"voltage":3050})", "3050", "", "mV"},
    {"d.voltage", R"({"power":0,"voltage":227})", "227", "", "V"},
    {"d.temperature", R"({"temperature":0,"fault":true})", "bad_quality"},
  }, "zigbee2mqtt", "zigbee2mqtt/d");
}

TEST(Exports, TheOptionForOneSensorTakesNoOthersRows) {
  expect_files({
    {"a,b", "round,sensor,value\n0,a,20\n1,b,30", "stop", "--where"},
    {"a,b", "round,sensor,value\n0,b,30", "stop", "--where"},
    {"a,b", "round,room,value\n0,a,20\n1,b,30", "stop", "\"room\""},
    {"a,b", "round,Device ID,value\n0,17,20\n1,18,30", "stop", "Device ID"},
    {"a,b", "round,b\n0,30", "stop", "--value-column"},
    {"a,b", "history:Plant/b\nround,value\n0,30", "stop", "--value-column"},
    {"a,b", "round,b,a\n0,30.5,20", "20"},
    {"a,b", "round,entity_id,state\n0,sensor.old_name,20\n1,sensor.old_name,21", "20 21"},
    {"a,b", "round,Temp（°F）\n0,68", "20"},
    {"a,b", "round,id,value\n0,1,20\n1,2,21", "20 21"},
  }, {.sensor = "a"});
  expect_files({{"a,b", "round,sensor,value\n0,a,20\n1,b,30", "20"}}, {.sensor = "a", .conditions = {"sensor=a"}});
}

TEST(Exports, UnitsAndStatusesInCells) {
  expect_files({
    // Niagara
    {"a", "round,a\n0,68.0 °F {ok} @ def\n1,5 °C {ok} @ 8\n2,32.0 °F {fault} @ def\n3,1 {odd}", "20 5 bad_quality bad_quality"},
    // Grafana
    {"a", "round,a\n0,850\n1,1.20 K\n2,1.5 Mil", "850 wrong_unit not_a_number", "factor", ""},
    {"a", "round,a (W)\n0,850 W\n1,1.20 kW", "850 1200", "", "W"},
    {"a", "round,sensor,value (°F),unit\n0,a,68,°C\n1,a,68,", "20 wrong_unit", "\"unit\""},
    {"a_degF", "Unit: °C\nround,a_degF\n0,68", "wrong_unit", "a_degF"},
  });
}

TEST(Exports, RemarksCodesAndWordsThatMayMatterStopTheFile) {
  expect_files({
    {"a", "Czas letni\ntime,a\n2024-07-01 12:00,20", "stop", "--time-zone"},
    {"a", "Heure d'été\ntime,a\n2024-07-01 12:00,20", "stop", "--time-zone"},
    {"a", "Horário de verão\ntime,a\n2024-07-01 12:00,20", "stop", "--time-zone"},
    {"a", "Kesäaika\ntime,a\n2024-07-01 12:00,20", "stop", "--time-zone"},
    {"a", "Logger 7, nyári idő\ntime,a\n2024-07-01 12:00,20", "stop", "nyári"},
    {"a", "Comment: 北京时间\ntime,a\n2024-07-01 12:00,20", "stop", "--time-zone"},
    {"a", "Note: Время московское\ntime,a\n2024-07-01 12:00,20", "stop", "--time-zone"},
    {"a", "Kesäaika\ntime,a\n2024-07-01 12:00+03:00,20", "20"},
    {"a", "House – January © Acme, °C\nSite: Hala 3\nTOA5,CR1000,1234\n----\ntime,a\n2024-07-01 12:00,20", "20", "read as UTC"},
    {"a", "round,a,note\n0,85,Fühler defekt", "stop", "--ignore-column"},
    {"a", "Sensor status: fault\nround,a\n0,99", "stop", "--status-column none"},
    {"a", "Status: 0 = bad\nMissing value: -9999\nround,a\n0,20", "20"},
    {"a", "round,a,Stav\n0,99,37", "stop", "Stav"},
    {"a", "round,a,Wynik\n0,99,404", "stop", "Wynik"},
    {"a", "round,a,SC\n0,99,2156658688", "stop", "SC"},
    {"a", "round,a,state\n0,99,chyba", "stop", "--good-status"},
    {"a", "round,a,state\n0,20,fan_only\n1,21,OFF", "20 21"},
  });
}

TEST(Exports, AnIntervalIsNoOffset) {
  expect_files({
    {"a", "date;time;a\n01.07.2024;08:00-09:00;1\n01.07.2024;09:00-10:00;2", "stop", "interval"},
    {"a", "time,a\n2024-07-01 23:45-00:00,1", "stop", "interval"},
    {"a", "time,a\n2024-07-01 06:00-14:00,1", "stop", "interval"},
    {"a", "time,a\n2024-07-01 1:00-2:00 PM,1", "stop", "not a time"},
    {"a", "time,a\n2024-07-01 02:00:00 +0000 PM,1", "stop", "not a time"},
    {"a", "time,a\n2024-01-01 04:00-05:00,1\n2024-01-01 05:00-05:00,2", "1 2"},
    {"a", "time,a\n2024-01-01T04:00-05:00,1\n2024-01-02 04:00:00-05:00,2", "1 2"},
  });
}

TEST(Exports, ARowThatIsCutOrSwallowedStopsTheFile) {
  std::string many = "round,a,b\n0,2";
  for (int round = 1; round <= 20; ++round) many += fmt::format("\n{},22.5,1", round);
  expect_files({
    {"a", "round,a,comment\n0,1,\"A wing\n1,2,\n2,3,a 5\" pipe", "stop", "line 2: a quote opens"},
    {"a", "round,a,status\n0,21,ok\n1,2\n2,22,ok\n3,23,ok", "stop", "line 3: the row has fewer cells"},
    {"a,b", many.c_str(), "stop", "line 2: the row has fewer cells"},
    {"a", "round,a,status\n0,21\n1,2,fault\n2,22", "21 22 bad_quality"},
  });
}
// clang-format on

}  // namespace
}  // namespace grove::doors
