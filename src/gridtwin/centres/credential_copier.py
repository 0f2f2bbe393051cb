"""Copies the partner's signed registry and ended sessions. The node's CredentialFollower passes them on."""

import msgspec
from xxhash import xxh3_64_intdigest

from gridtwin.centres.link import PartnerLink
from gridtwin.errors import UnavailableError
from gridtwin.protocol.centres import CredentialsQuery, CredentialsReply
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.credential_verifier import CredentialVerifier


def answer_query(verifier: CredentialVerifier, query: CredentialsQuery) -> CredentialsReply:
    assert verifier.signed is not None
    data = None if query.registry_order == verifier.registry.order else verifier.signed.data
    records = None if query.records_digest == _hash_records(verifier) else verifier.records.get_records()
    return CredentialsReply(data, records, verifier.partner_order)


async def copy_credentials(context: NodeContext, link: PartnerLink) -> None:
    """Raises UnavailableError unless each centre has the other's registry."""
    verifier = context.security.credentials
    reply = await link.fetch_credentials(CredentialsQuery(verifier.partner_order, _hash_records(verifier)))
    if reply.registry is not None:
        verifier.offer_partner_registry(reply.registry)
    records = verifier.records
    if any(item.merge_record(known := records.get_record(item.principal)) != known for item in reply.records or ()):
        await records.restore_records(context.metadata, reply.records or ())
    if reply.caller_order != verifier.registry.order:
        raise UnavailableError("the partner has not copied this centre's credentials yet")


def _hash_records(verifier: CredentialVerifier) -> int:
    return xxh3_64_intdigest(msgspec.msgpack.encode(verifier.records.get_records())) >> 1
