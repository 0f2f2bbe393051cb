"""A credential that was issued after a backup can be revoked or replaced after its restore."""

import pytest

from gridtwin.errors import AuthenticationError
from gridtwin.metadata.memory import MemoryStore
from gridtwin.runtime.credentials import CredentialRegistry


@pytest.mark.parametrize("is_in_backup", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
async def test_a_repeated_change_invalidates_the_forgotten_credentials(is_in_backup, is_replaced):
    registry, store = CredentialRegistry(b"key"), MemoryStore()
    if is_in_backup:
        await registry.issue(store, "operator", "ada")
    records = registry.get_records()
    credentials = [await registry.issue(store, "operator", "ada") for _ in range(3)]
    registry, store = CredentialRegistry(b"key"), MemoryStore()
    await registry.restore_records(store, records)
    if is_replaced:
        assert registry.authenticate(await registry.issue(store, "viewer", "ada")).role == "viewer"
    else:
        await registry.revoke(store, "ada")
    for credential in credentials:
        with pytest.raises(AuthenticationError):
            registry.authenticate(credential)
