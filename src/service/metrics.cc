#include "service/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>

#include "base/text.h"

namespace poolkv::service {

void Metrics::counter(const std::string& name, const std::string& help, double value,
                      Labels labels) {
  add(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void Metrics::gauge(const std::string& name, const std::string& help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void Metrics::histogram(const std::string& name, const std::string& help,
                        const std::vector<double>& bounds, const std::vector<uint64_t>& counts,
                        double sum, Labels labels) {
  auto& histogram = add(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram;
  histogram.sample_sum = sum;
  for (size_t i = 0; i < counts.size(); ++i) {
    histogram.sample_count += counts[i];
    histogram.bucket.push_back(
        {histogram.sample_count,
         i < bounds.size() ? bounds[i] : std::numeric_limits<double>::infinity()});
  }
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
  for (auto& label : labels) {
    label.value = printable(label.value);
  }
  return family->metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

}  // namespace poolkv::service
