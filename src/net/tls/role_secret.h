#pragma once

struct ssl_ctx_st;

namespace poolkv::net {

// All nodes of a role have the same certificate and key, so two of them can prove it by a secret
// made from that key, at a fraction of the cost of exchanging certificates. Each connection still
// has keys of its own. Any other pair finds no secret in common, and exchanges certificates.
//
// `context` must have its authority, certificate and key.
void use_role_secret(ssl_ctx_st* context);

}  // namespace poolkv::net
