// grove_client._native. Its types are in _native.pyi, beside the package that wraps it.
#include <pybind11/chrono.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "base/errors.h"
#include "clients/client/lease_search.h"
#include "clients/python/background_sender.h"
#include "io/deploy/deployment.h"

namespace grove::python {
namespace {

namespace py = pybind11;
using WithoutGil = py::call_guard<py::gil_scoped_release>;

// Above this, a double no longer holds every whole number.
constexpr long long max_exact_double = 1LL << 53;

struct UnlessInherited {
  void operator()(BackgroundSender* sender) const {
    if (!sender->is_inherited()) delete sender;
  }
};

Reading parse_text(const Feed& feed, std::size_t sensor, py::handle text) {
  Py_ssize_t size = 0;
  const char* bytes = PyUnicode_AsUTF8AndSize(text.ptr(), &size);
  if (bytes != nullptr) return feed.parse(sensor, std::string_view(bytes, size));
  PyErr_Clear();  // A lone surrogate.
  return {.refusal = Verdict::not_a_number};
}

// Rows from pandas and from databases are full of these types, so they are read without a call into Python.
enum class Scalar : std::uint8_t { other, float32, numpy_integer, decimal };

Scalar scalar_of(py::handle value) {
  const std::string_view type = Py_TYPE(value.ptr())->tp_name;
  if (type == "numpy.float32") return Scalar::float32;
  if (type.starts_with("numpy.int") || type.starts_with("numpy.uint")) return Scalar::numpy_integer;
  return type == "decimal.Decimal" ? Scalar::decimal : Scalar::other;
}

// `as_text` takes the values of all other types, and large ints.
std::shared_ptr<Receipt> parse_values(const BackgroundSender& sender, const py::tuple& values,
                                      const py::function& as_text) {
  if (values.size() != sender.size()) throw py::value_error("a row needs one value for each sensor");
  return sender.parse(
      [&](std::size_t column, const Feed& feed, std::size_t sensor) -> std::optional<Reading> {
        const py::handle value = PyTuple_GET_ITEM(values.ptr(), column);
        if (PyFloat_Check(value.ptr())) return feed.parse(sensor, PyFloat_AS_DOUBLE(value.ptr()));
        if (value.is_none()) return std::nullopt;
        if (PyUnicode_Check(value.ptr())) return parse_text(feed, sensor, value);
        const Scalar scalar = PyLong_Check(value.ptr()) ? Scalar::other : scalar_of(value);
        if (scalar == Scalar::float32) return feed.parse_float(sensor, value.cast<float>());
        if (scalar == Scalar::decimal) return parse_text(feed, sensor, py::str(value));
        if (PyLong_Check(value.ptr()) || scalar == Scalar::numpy_integer) {
          int overflow = 0;
          const long long whole = PyLong_AsLongLongAndOverflow(value.ptr(), &overflow);
          if (overflow == 0 && whole > -max_exact_double && whole < max_exact_double)
            return feed.parse(sensor, static_cast<double>(whole));
        }
        const py::object text = as_text(value);
        return text.is_none() ? std::nullopt : std::optional(parse_text(feed, sensor, text));
      });
}

template <class Float>
std::shared_ptr<Receipt> parse_array(const BackgroundSender& sender, const py::array_t<Float>& values,
                                     const py::array_t<bool>& skips) {
  if (static_cast<std::size_t>(values.size()) != sender.size() || skips.size() != values.size())
    throw py::value_error("a row needs one value for each sensor");
  const auto value = values.template unchecked<1>();
  const auto is_skipped = skips.unchecked<1>();
  const py::gil_scoped_release released;
  return sender.parse(
      [&](std::size_t column, const Feed& feed, std::size_t sensor) -> std::optional<Reading> {
        if (is_skipped(column)) return std::nullopt;
        if constexpr (std::is_same_v<Float, float>) return feed.parse_float(sensor, value(column));
        return feed.parse(sensor, value(column));
      });
}

py::list texts_of(const std::vector<Decimal>& numbers) {
  py::list texts;
  for (const Decimal number : numbers) texts.append(to_string(number));
  return texts;
}

// The metrics, the segments and the sensors in service, as tuples.
py::tuple read_campus(const std::string& directory) {
  const Campus campus = Deployment(directory).campus();
  py::list metrics;
  for (const Metric& metric : campus.metrics) {
    metrics.append(py::make_tuple(metric.name, metric.unit, to_string(metric.min),
                                  to_string(metric.resolution), metric.steps, texts_of(metric.error_codes),
                                  texts_of(metric.bands)));
  }
  py::list segments;
  for (const Segment& segment : campus.segments) {
    py::list relays;
    for (const NodeId relay : segment.relays) relays.append(campus.nodes[relay].name);
    segments.append(py::make_tuple(segment.name, relays, segment.mbps));
  }
  py::list sensors;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    if (!sensor.retired())
      sensors.append(py::make_tuple(id, sensor.name, campus.series[sensor.series].metric, sensor.segment));
  }
  return py::make_tuple(metrics, segments, sensors);
}

py::dict name_verdicts(const BackgroundSender& sender, const Receipt& receipt, bool with_saved,
                       const py::tuple& sensors, const py::tuple& verdicts) {
  py::dict named;
  for (const auto& [column, verdict] : sender.verdicts(receipt, with_saved))
    named[sensors[column]] = verdicts[static_cast<std::size_t>(verdict)];
  return named;
}

void define_sender(py::module_& module) {
  using Sender = BackgroundSender;
  py::class_<Sender, std::unique_ptr<Sender, UnlessInherited>>(module, "Sender")
      .def(py::init([](const std::string& directory, const std::vector<std::string>& sensors,
                       std::size_t max_buffer_bytes, bool binding, std::uint64_t token,
                       bool token_was_granted, std::chrono::microseconds patience, bool replay) {
        const py::gil_scoped_release without_gil;
        const LeaseKind lease = binding ? LeaseKind::binding : LeaseKind::ordinary;
        return new Sender(directory, sensors,
                          {max_buffer_bytes, lease, token, token_was_granted, patience, replay});
      }))
      .def_property_readonly("token", &Sender::token)
      .def("parse_values", parse_values)
      .def("parse_float64", parse_array<double>)
      .def("parse_float32", parse_array<float>)
      .def("has_room", &Sender::has_room)
      .def("send", &Sender::send, WithoutGil())
      .def("refuse", [](const Sender& sender, Receipt& receipt,
                        std::uint8_t verdict) { sender.refuse(receipt, static_cast<Verdict>(verdict)); })
      .def("verdicts", name_verdicts)
      .def("skip_to", &Sender::skip_to, WithoutGil())
      .def("set_live", &Sender::set_live, WithoutGil())
      .def("say_goodbye", &Sender::say_goodbye)
      .def("stop", &Sender::stop, WithoutGil())
      .def("standing", &Sender::standing)
      .def("wait", &Sender::wait, WithoutGil())
      .def("segments", &Sender::segments, WithoutGil())
      .def("first_open_round", &Sender::first_open_round, WithoutGil())
      .def(
          "start_us",
          [](Sender& sender, Round round) {
            return std::chrono::floor<std::chrono::microseconds>(sender.start_of(round).time_since_epoch())
                .count();
          },
          WithoutGil());
}

void define_answers(py::module_& module) {
  py::class_<Receipt, std::shared_ptr<Receipt>>(module, "Receipt")
      .def_property_readonly("done", [](const Receipt& receipt) { return receipt.awaited_count == 0; });
  using Standing = BackgroundSender::Standing;
  py::class_<Standing>(module, "Standing")
      .def_readonly("unanswered_receipts", &Standing::unanswered_receipts)
      .def_readonly("answered", &Standing::answered)
      .def_readonly("stopped", &Standing::stopped)
      .def_readonly("changes", &Standing::changes);
  py::class_<SegmentStatus>(module, "SegmentStatus")
      .def_readonly("name", &SegmentStatus::name)
      .def_readonly("held", &SegmentStatus::held)
      .def_readonly("attached", &SegmentStatus::attached)
      .def_readonly("stopped", &SegmentStatus::stopped)
      .def_readonly("is_left_out", &SegmentStatus::is_left_out)
      .def_readonly("knows_verdicts", &SegmentStatus::knows_verdicts)
      .def_property_readonly("stop_reason",
                             [](const SegmentStatus& status) {
                               return status.stop_reason ? to_string(*status.stop_reason) : "";
                             })
      .def_readonly("relay", &SegmentStatus::relay)
      .def_readonly("problem", &SegmentStatus::problem);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  py::register_exception_translator([](std::exception_ptr thrown) {
    try {
      std::rethrow_exception(std::move(thrown));
    } catch (const CollectorSilent& error) {
      PyErr_SetString(py::module_::import("grove_client.errors").attr("Unavailable").ptr(), error.what());
    } catch (const UserError& error) {
      PyErr_SetString(py::module_::import("grove_client.errors").attr("GroveError").ptr(), error.what());
    }
  });
  py::list verdicts;
  for (std::size_t code = 0; code < verdict_kinds; ++code)
    verdicts.append(to_string(static_cast<Verdict>(code)));
  module.attr("VERDICTS") = verdicts;
  module.def("read_campus", read_campus);
  define_answers(module);
  define_sender(module);
}

}  // namespace grove::python
