"""Load generator and promise checker. Uses only the public interface."""
