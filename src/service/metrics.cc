#include "service/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

namespace poolkv::service {

void Metrics::counter(const std::string& name, const std::string& help, double value,
                      Labels labels) {
  add(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void Metrics::gauge(const std::string& name, const std::string& help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

std::string Metrics::text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& Metrics::add(const std::string& name, const std::string& help,
                                       prometheus::MetricType type, Labels labels) {
  const std::string full_name = "poolkv_" + name;
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {full_name, help, type});
  }
  return family->metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

}  // namespace poolkv::service
