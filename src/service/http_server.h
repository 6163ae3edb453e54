#pragma once

#include <map>

#include "net/io/listener.h"
#include "net/tls/stream.h"

namespace poolkv::service {

struct HttpResponse {
  unsigned status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

using HttpRoutes = std::map<std::string, std::function<HttpResponse()>, std::less<>>;

// Kubernetes asks for these, and has no certificate to show.
inline constexpr std::string_view kProbePaths[] = {"/healthz", "/readyz"};

// The bytes that answer a request's bytes; nothing if the request is not all there yet.
std::optional<std::string> answer_http(std::string_view request, const HttpRoutes& routes);

// Answers one GET on each connection. No client can hold it up, or make it keep much.
class HttpServer {
 public:
  // With credentials, it speaks TLS. A client that is no monitor, operator or master gets only
  // the routes of kProbePaths.
  HttpServer(net::EventLoop& loop, Fd socket, net::Credentials credentials, HttpRoutes routes);
  ~HttpServer();

 private:
  struct Exchange {
    net::Stream stream;
    Time deadline;
    bool admitted = false;
    std::string request;
    std::optional<std::string> unsent;
  };

  void accept(Fd socket);
  void on_ready(uint64_t id);
  uint32_t advance(Exchange& exchange);
  void end_oldest();

  net::EventLoop& loop_;
  const net::Credentials credentials_;
  const HttpRoutes routes_;
  const HttpRoutes anonymous_routes_;
  std::map<uint64_t, Exchange> exchanges_;  // Oldest first.
  uint64_t last_id_ = 0;
  net::Listener listener_;
  net::Timer sweeper_;
};

}  // namespace poolkv::service
