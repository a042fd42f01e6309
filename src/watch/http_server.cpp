#include "watch/http_server.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <microhttpd.h>

#include "link/address.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::watch {
namespace {

constexpr unsigned kMostConnections = 128;
constexpr unsigned kIdleSeconds = 60;

std::string host_of(const std::string& address) {
  return address.starts_with('[') ? address.substr(1, address.find(']') - 1)
                                  : address.substr(0, address.rfind(':'));
}

bool is_loopback(const std::string& host) {
  in_addr number{};
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && ::inet_pton(AF_INET, host.c_str(), &number) == 1);
}

MHD_Result add_to_query(void* request, MHD_ValueKind /*kind*/, const char* key, const char* value) {
  static_cast<Request*>(request)->query[key] = value != nullptr ? value : "";
  return MHD_YES;
}

MHD_Result on_request(void* server, MHD_Connection* connection, const char* path, const char* method,
                      const char* /*version*/, const char* /*upload*/, std::size_t* /*upload_size*/,
                      void** state) {
  const bool reads = std::string_view(method) == "GET" || std::string_view(method) == "HEAD";
  // An answer to the first call, which has only the headers, would close the connection.
  if (reads && std::exchange(*state, server) == nullptr) return MHD_YES;
  const char* host = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, "Host");
  Request request{path, {}, host != nullptr ? host : "localhost"};
  MHD_get_connection_values(connection, MHD_GET_ARGUMENT_KIND, add_to_query, &request);
  Response response = reads ? static_cast<const HttpServer*>(server)->respond(request)
                            : Response{405, "this server only reads\n"};
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> reply(
      MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  MHD_add_response_header(reply.get(), "Content-Type", response.type);
  MHD_add_response_header(reply.get(), "X-Content-Type-Options", "nosniff");
  MHD_add_response_header(reply.get(), "Cache-Control", "no-store");
  MHD_add_response_header(reply.get(), "Allow", "GET, HEAD");
  return MHD_queue_response(connection, response.status, reply.get());
}

}  // namespace

HttpServer::HttpServer(const std::string& address, Handler handler)
    : given_(address), handler_(std::move(handler)), daemon_(nullptr, MHD_stop_daemon) {
  const link::Fd listener = link::listen_tcp(address);
  bound_ = link::bound_address(listener);
  daemon_.reset(MHD_start_daemon(MHD_USE_THREAD_PER_CONNECTION | MHD_USE_POLL_INTERNAL_THREAD, 0, nullptr,
                                 nullptr, on_request, this, MHD_OPTION_LISTEN_SOCKET, ::dup(listener.get()),
                                 MHD_OPTION_CONNECTION_LIMIT, kMostConnections, MHD_OPTION_CONNECTION_TIMEOUT,
                                 kIdleSeconds, MHD_OPTION_END));
  if (!daemon_) throw vehicle::InputError("cannot start a server on " + address);
}

std::string HttpServer::url() const {
  const std::string host = host_of(bound_);
  if (host.find(':') == std::string::npos) return fmt::format("http://{}/", bound_);
  return fmt::format("http://[{}]{}/", host, bound_.substr(host.size()));
}

Response HttpServer::respond(const Request& request) const {
  // Otherwise any web site could read it, by pointing a name of its own at 127.0.0.1.
  const std::string named = host_of(request.host);
  if (is_loopback(host_of(bound_)) && !is_loopback(named) && named != host_of(given_))
    return {403, fmt::format("this server is for its own machine; ask for {}\n", url())};
  return handler_(request);
}

}  // namespace kestrel::watch
