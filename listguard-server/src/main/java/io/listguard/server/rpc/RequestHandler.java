package io.listguard.server.rpc;

import io.listguard.protocol.rpc.RpcHandler;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;

/** One stage in the handling of the requests of request.proto. */
public interface RequestHandler extends RpcHandler<Request, Response> {}
