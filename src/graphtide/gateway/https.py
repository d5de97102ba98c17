"""A gateway's TLS context, which follows its certificate's files when they are renewed."""

import logging
import os
import ssl

from graphtide.gateway.config import Certificate

logger = logging.getLogger(__name__)


class RenewableContext:
    """Raises `OSError` if the files cannot be used at the start."""

    def __init__(self, files: Certificate, minimum_version: ssl.TLSVersion) -> None:
        self._paths, self._minimum_version = (files.chain_file, files.key_file), minimum_version
        self._tried = self._versions()
        self._context = self._load()

    def current(self) -> ssl.SSLContext:
        """For a new connection. While a renewal is half written, it has the last good pair."""
        if (versions := self._versions()) != self._tried:
            try:
                self._context = self._load()
            except OSError as error:
                if not isinstance(error, ssl.SSLError | FileNotFoundError | PermissionError):
                    versions = None  # not the files' fault, so the next connection tries again
                logger.warning("keeping the old certificate, as the new cannot be used: %s", error)
            self._tried = versions
        return self._context

    def _versions(self) -> list[tuple[int, int, int]] | None:
        """Links are followed: Kubernetes and certbot renew by pointing them elsewhere."""
        try:
            return [(s.st_ino, s.st_size, s.st_ctime_ns) for s in map(os.stat, self._paths)]
        except OSError:
            return []

    def _load(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version = self._minimum_version
        context.load_cert_chain(*self._paths, password="")  # or OpenSSL would ask a terminal
        return context
