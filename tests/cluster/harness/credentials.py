"""What a client needs for the servers of a secured cluster, by URL."""

import dataclasses
import ssl
from pathlib import Path


@dataclasses.dataclass(frozen=True)
class Credentials:
    ca_path: Path | None = None
    identity_path: Path | None = None
    api_key: str | None = None

    def create_tls_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.ca_path)
        if self.identity_path:
            context.load_cert_chain(self.identity_path)
        return context

    def build_environment(self) -> dict[str, object]:
        """Return the variables with which a waybill command uses these credentials."""
        variables = {"WAYBILL_CA_FILE": self.ca_path, "WAYBILL_API_KEY": self.api_key}
        return {name: value for name, value in variables.items() if value}


CREDENTIALS_BY_URL: dict[str, Credentials] = {}


def get_credentials(url: str) -> Credentials:
    return CREDENTIALS_BY_URL.get(url, Credentials())
