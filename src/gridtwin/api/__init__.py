"""The HTTP and WebSocket service for operators, and the console that it serves."""
