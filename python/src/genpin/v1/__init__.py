"""Messages generated from api/genpin/v1."""
