#!/usr/bin/env bash
# Makes the pictures beside it, with numpy and libjpeg-turbo.
set -euo pipefail
cd "$(dirname "$0")"

# Clouds of this width, height and contrast, with a sharp horizon.
scene() {
    python3 - "$@" <<'PYTHON'
import sys, numpy as np
width, height, contrast = map(int, sys.argv[1:])
y, x = np.meshgrid(np.fft.fftfreq(height), np.fft.fftfreq(width), indexing="ij")
clouds = np.fft.ifft2(np.fft.fft2(np.random.default_rng(7).normal(size=(4, height, width))) / (np.hypot(x, y) + 0.01) ** 1.5).real
clouds /= clouds.std()
pixels = 100 + contrast * (clouds[0] + clouds[1:] / 3) + 50 * (clouds[3] > 0.5)
sys.stdout.buffer.write(b"P6 %d %d 255\n" % (width, height) + pixels.clip(0, 255).astype("u1").transpose(1, 2, 0).tobytes())
PYTHON
}

scene 203 150 35 | cjpeg -quality 85 > colour.jpg
scene 203 150 35 | cjpeg -quality 85 -grayscale -optimize > grey.jpg
scene 203 150 35 | cjpeg -quality 85 -sample 2x1 -restart 3B > restarts.jpg
scene 203 150 35 | cjpeg -quality 85 -scans <(echo '0; 1; 2;') > scans.jpg
scene 203 150 35 | cjpeg -quality 85 -progressive > progressive.jpg
scene 64 48 400 | cjpeg -quality 100 -sample 1x1 > fine.jpg
