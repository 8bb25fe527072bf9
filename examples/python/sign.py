#!/usr/bin/env python3
"""Creates a key and signs a message through `dilmun agent`, with the standard library alone.

usage: sign.py SOCKET [MESSAGE]
"""

import base64
import http.client
import json
import socket
import sys


class DilmunError(Exception):
    """A refusal. docs/api.md describes its code, outcome and retry_after_ms."""

    def __init__(self, body):
        detail = body.get("details", [{}])[0].get("debug", {})
        self.code = detail.get("code", body["code"])
        self.outcome = detail.get("outcome")
        self.retry_after_ms = detail.get("retryAfterMs", 0)
        super().__init__(f"{self.code}: {body.get('message')}")


class AgentConnection(http.client.HTTPConnection):
    """One connection to the agent. Use one per thread."""

    def __init__(self, socket_path):
        super().__init__("agent", timeout=60)
        self.socket_path = socket_path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.socket_path)
        self.sock.settimeout(self.timeout)

    def call_method(self, method, request):
        """Returns the response of a method such as "KeyService/Sign". Bytes are base64."""
        try:
            self.request("POST", f"/dilmun.v1.{method}", json.dumps(request).encode(), {"Content-Type": "application/json"})
            response = self.getresponse()
            body = json.load(response)
        except Exception:
            self.close()  # The next call connects again.
            raise
        if response.status != 200:
            raise DilmunError(body)
        return body

    def sign_message(self, key_id, message):
        """Returns a signature that the agent has verified."""
        request = {"keyId": key_id, "message": base64.b64encode(message).decode()}
        return base64.b64decode(self.call_method("KeyService/Sign", request)["signature"])


def run_example(socket_path, message="hello"):
    agent = AgentConnection(socket_path)
    # The label names the same key in every run.
    creation = {"scheme": "ed25519", "count": 1, "label": "python-example"}
    key_id = agent.call_method("KeyService/CreateKeys", creation)["keys"][0]["keyId"]
    address = agent.call_method("KeyService/GetKey", {"keyId": key_id})["addresses"]["solana"]
    signature = agent.sign_message(key_id, message.encode())
    print(json.dumps({"key_id": key_id, "address": address, "signature": signature.hex()}))


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    try:
        run_example(*sys.argv[1:])
    except DilmunError as error:
        sys.exit(str(error))
    except OSError as error:
        sys.exit(f"the agent at {sys.argv[1]} did not answer: {error}")
