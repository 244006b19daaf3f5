"""What one core for each archive carries, beside other systems."""
