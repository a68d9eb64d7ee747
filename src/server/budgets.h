#pragma once

#include "core/cluster/settings.h"
#include "gateway/service/gateway.h"
#include "runtime/accept/acceptor.h"
#include "runtime/http/server.h"

namespace weir::server {

// How a broker divides its descriptors and its memory. threads.h does the same for its processors.

/// The gateway's share of the files that the process may have open.
std::size_t files_for_stomp();

/// The descriptors that clients may not use. They are for peers, HTTP, pending connections, the disk and etcd.
std::size_t files_in_reserve();

/// Works out the broker's memory limit. A third of the available memory is left for the logs' index, STOMP, the
/// allocator's spare memory, the kernel's buffers and etcd. When many brokers share a machine, a few need far more than
/// the rest, so a share is never less than one busy broker needs. A configured limit above what the process can have
/// would protect nothing, so it is lowered.
Settings with_memory_limit(const Settings& tuning);

/// Free memory may stay resident up to half of the third that the limit leaves.
std::uint64_t memory_for_spare(const Settings& tuning);

/// The memory of the gateway, of handshakes and of HTTP requests is excluded because each has its own limit, and
/// shedding native sessions would not free it.
std::uint64_t memory_for_shedding(const gateway::Metrics& stomp, const accept::Metrics& acceptor,
                                  const http::Server& http);

std::uint64_t memory_for_stomp(const Settings& tuning);

}  // namespace weir::server
