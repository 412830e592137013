"""What the plots share. They print SVG."""


def text(x, y, words, anchor="middle", colour="black"):
    print(f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


def curve(points, colour):
    points = " ".join(f"{x},{y}" for x, y in points)
    print(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>')
