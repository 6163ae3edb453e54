#include "service/monitor.h"

#include "base/format.h"

namespace poolkv::service {
namespace {

// Far beyond any lease, so that a busy daemon is not called hung.
constexpr Duration kLongestTurn = 10s;

void describe_credentials(const protocol::CredentialsStatus& status, Metrics& metrics) {
  metrics.gauge("credentials_expiry_timestamp_seconds",
                "The earliest end of any certificate from this node's up to its authority.",
                static_cast<double>(status.ends_at));
  metrics.gauge("credentials_due_timestamp_seconds",
                "When one of those has a fifth of its life left, or 30 days if that is less.",
                static_cast<double>(status.due_at));
  metrics.gauge("credentials_bad_files", "1 if their files have changed, and cannot be used.",
                status.has_bad_files ? 1 : 0);
  metrics.counter("tls_key_renewals_total", "New keys that long-lived links have taken.",
                  net::tls_key_renewals());
}

HttpResponse metrics_page(const Vitals& vitals, const net::Credentials& credentials) {
  Metrics metrics;
  metrics.gauge("build_info", "Always 1; the labels give the versions.", 1,
                {{"version", POOLKV_VERSION}, {"wire", to_string(kNewestFormat)}});
  metrics.gauge("ready", "1 if /readyz says so.", vitals.is_ready() ? 1 : 0);
  const protocol::FleetId fleet = vitals.fleet();
  metrics.gauge("fleet_info", "Always 1; the label is the fleet's id, once this node knows it.", 1,
                {{"fleet", fleet != protocol::FleetId{} ? name_of(fleet) : ""}});
  if (credentials) {
    describe_credentials(credentials.status(), metrics);
  }
  vitals.collect(metrics);
  return {200, metrics.text(), "text/plain; version=0.0.4; charset=utf-8"};
}

HttpRoutes routes_for(const Vitals& vitals, const net::Credentials& credentials) {
  HttpRoutes routes = vitals.pages;
  routes["/metrics"] = [=] { return metrics_page(vitals, credentials); };
  routes["/healthz"] = [last_turn = vitals.last_turn] {
    return Clock::now() - last_turn() < kLongestTurn
               ? HttpResponse{200, "ok\n"}
               : HttpResponse{503, "its main thread hangs; restart this daemon\n"};
  };
  routes["/readyz"] = [is_ready = vitals.is_ready] {
    return is_ready() ? HttpResponse{200, "ready\n"} : HttpResponse{503, "not ready\n"};
  };
  return routes;
}

}  // namespace

Monitor::Monitor(Endpoints& endpoints, Vitals vitals)
    : server_(loop_, std::move(endpoints.http), endpoints.http_credentials,
              routes_for(vitals, endpoints.credentials)),
      thread_([this] {
        pthread_setname_np(pthread_self(), "monitor");
        loop_.run();
      }) {}

Monitor::~Monitor() {
  loop_.stop();
}

}  // namespace poolkv::service
