#include "service/http_server.h"

#include <algorithm>
#include <array>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <sstream>

namespace poolkv::service {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxRequestBytes = 8 * kKiB;
constexpr size_t kMaxExchanges = 64;
constexpr Duration kPatience = 5s;

std::string serialize(const HttpResponse& response, bool with_body = true) {
  std::ostringstream out;
  out << "HTTP/1.1 " << response.status << ' ' << http::int_to_status(response.status) << "\r\n"
      << "Content-Type: " << response.content_type << "\r\n"
      << "Content-Length: " << response.body.size() << "\r\n"
      << "Cache-Control: no-store\r\n"
      << "X-Content-Type-Options: nosniff\r\n"
      << "Connection: close\r\n\r\n"
      << (with_body ? response.body : "");
  return out.str();
}

HttpResponse not_found(const HttpRoutes& routes) {
  HttpResponse response{404, "There is no such page. These exist:\n"};
  for (const auto& [path, handler] : routes) {
    response.body += path + "\n";
  }
  return response;
}

bool may_see_everything(const net::Stream& stream) {
  return stream.peer_may_act_as(net::Role::kMonitor) ||
         stream.peer_may_act_as(net::Role::kOperator);
}

HttpRoutes for_anonymous_clients(HttpRoutes routes) {
  for (auto& [path, handler] : routes) {
    if (std::ranges::count(kProbePaths, path) == 0) {
      handler = [] {
        return HttpResponse{403, "This page needs the monitor's or the operator's certificate.\n"};
      };
    }
  }
  return routes;
}

}  // namespace

std::optional<std::string> answer_http(std::string_view request, const HttpRoutes& routes) {
  if (request.find("\r\n\r\n") == std::string_view::npos && request.size() < kMaxRequestBytes) {
    return std::nullopt;
  }
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxRequestBytes);
  boost::beast::error_code error;
  parser.put(boost::asio::const_buffer(request.data(), request.size()), error);
  if (error || !parser.is_header_done()) {
    return serialize({400, "That is not an HTTP request, or it is too long.\n"});
  }
  const http::verb method = parser.get().method();
  if (method != http::verb::get && method != http::verb::head) {
    return serialize({405, "These pages are read-only.\n"});
  }
  const std::string_view target = parser.get().target();
  const auto route = routes.find(target.substr(0, target.find('?')));
  return serialize(route == routes.end() ? not_found(routes) : route->second(),
                   method == http::verb::get);
}

HttpServer::HttpServer(net::EventLoop& loop, Fd socket, net::Credentials credentials,
                       HttpRoutes routes)
    : loop_(loop),
      credentials_(std::move(credentials)),
      routes_(std::move(routes)),
      anonymous_routes_(for_anonymous_clients(routes_)),
      listener_(loop, std::move(socket),
                [this](Fd accepted, const net::Address&) { accept(std::move(accepted)); }),
      sweeper_(loop, 1s, [this] {
        while (!exchanges_.empty() && exchanges_.begin()->second.deadline < Clock::now()) {
          end_oldest();
        }
      }) {}

HttpServer::~HttpServer() {
  while (!exchanges_.empty()) {
    end_oldest();
  }
}

void HttpServer::accept(Fd socket) {
  if (exchanges_.size() >= kMaxExchanges) {
    end_oldest();
  }
  const uint64_t id = ++last_id_;
  loop_.watch(socket.get(), EPOLLIN, [this, id](uint32_t) { on_ready(id); });
  net::Stream stream(std::move(socket), net::Side::kListener, credentials_);
  stream.admit_anonymous();
  exchanges_.emplace(id, Exchange{std::move(stream), Clock::now() + kPatience});
}

void HttpServer::on_ready(uint64_t id) {
  Exchange& exchange = exchanges_.at(id);
  if (const uint32_t awaited = advance(exchange); awaited != 0) {
    loop_.rewatch(exchange.stream.fd(), awaited);
  } else {
    loop_.unwatch(exchange.stream.fd());
    exchanges_.erase(id);
  }
}

// Returns the epoll events to wait for, or zero when the exchange is over.
uint32_t HttpServer::advance(Exchange& exchange) {
  if (!exchange.admitted) {
    if (const Result<uint32_t> awaited = exchange.stream.handshake(); !awaited || *awaited != 0) {
      return awaited ? *awaited : 0;
    }
    exchange.admitted = true;
  }
  if (!exchange.unsent) {
    std::array<std::byte, kMaxRequestBytes> buffer;
    const Result<size_t> size = exchange.stream.read(buffer);
    if (!size) {
      return 0;
    }
    exchange.request += as_text(std::span(buffer).first(*size));
    const HttpRoutes& routes = may_see_everything(exchange.stream) ? routes_ : anonymous_routes_;
    exchange.unsent = answer_http(exchange.request, routes);
    if (!exchange.unsent) {
      return EPOLLIN;
    }
  }
  const Result<size_t> size = exchange.stream.write(as_bytes(*exchange.unsent));
  if (!size || exchange.unsent->erase(0, *size).empty()) {
    return 0;
  }
  return EPOLLOUT;
}

void HttpServer::end_oldest() {
  loop_.unwatch(exchanges_.begin()->second.stream.fd());
  exchanges_.erase(exchanges_.begin());
}

}  // namespace poolkv::service
