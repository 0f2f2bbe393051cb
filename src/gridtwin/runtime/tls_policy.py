"""Which connections use TLS."""

import ipaddress

from gridtwin.runtime.config import Address, TlsMode


def is_loopback(host: str) -> bool:
    """Decide from the text alone, so that both ends of a connection agree whatever their resolvers return."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def requires_tls(tls: TlsMode, address: Address) -> bool:
    return tls == "always" or not is_loopback(address.host)


def format_url(tls: TlsMode, address: Address) -> str:
    return f"{'https' if requires_tls(tls, address) else 'http'}://{address}"
