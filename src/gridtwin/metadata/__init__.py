"""The linearizable key-value store, on etcd or embedded."""
